# `page` means that someone must act now. Each alert's `action` says what to do.
groups:
  - name: epochal-gateway
    rules:
      - alert: EpochalGatewayDown
        expr: up{job="epochal-gateway"} == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The gateway is not running, or is still waiting for its database."
          action: "Read the last line of its log, which says why."

      - alert: EpochalGatewayUnhealthy
        expr: epochal_gateway_healthy == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The gateway fails /health, because of its {{ $labels.part }}."
          action: "For `store`, look at its disk or its database. For `ledger`, look at your node. For `orders`, read the 503 that an order gets. For `certificate`, renew it."

      - alert: EpochalGatewayFailing
        expr: sum without (status) (rate(epochal_gateway_responses_total{status=~"5.."}[5m])) > 0.05 * sum without (status) (rate(epochal_gateway_responses_total[5m]))
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Over one call in twenty gets no answer but to repeat it."
          action: "Find the calls in the audit trail. If `epochal_gateway_shed_total` grows, a caller sends more than the gateway or the network can take."

      - alert: EpochalGatewayOrdersOverdue
        expr: epochal_gateway_overdue_orders > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Orders have been pending for minutes."
          action: "Look at your node's status. If the network commits, read the gateway's log."

      - alert: EpochalGatewayEventsBehind
        expr: time() - epochal_gateway_events_as_of_seconds > 60
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The gateway is not learning of incoming payments."
          action: "Read its log. After a start on an empty store, it must first read all its accounts' history."

      - alert: EpochalGatewayWebhookFailing
        expr: increase(epochal_gateway_webhook_failures_total[5m]) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "The webhook of {{ $labels.caller }} keeps failing, and its events wait."
          action: "Read the gateway's log, which has the receiver's answer. No event is lost."

      - alert: EpochalGatewayCertificateExpiring
        expr: epochal_gateway_certificate_expiry_seconds > 0 and epochal_gateway_certificate_expiry_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The gateway's certificate expires within two weeks."
          action: "Replace its files. The gateway needs no restart."

      - alert: EpochalGatewaySettingsNotInForce
        expr: epochal_gateway_settings_loaded == 0 or epochal_gateway_callers_waiting == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "A change of callers or certificates has not taken effect, and it may be a revocation."
          action: "Read the gateway's log, which names the mistake or what it waits for."

      - alert: EpochalGatewayLoginsRefused
        expr: epochal_gateway_logins_refused == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The gateway cannot log in to PostgreSQL, and stops once its open connections are gone."
          action: "Put the present password in `database.password_file`, or make room at the server."

      - alert: EpochalGatewayAuditTrailFailing
        expr: epochal_gateway_audit_stuck == 1 or increase(epochal_gateway_audit_lost_total[10m]) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The audit trail cannot be written, and calls may go unrecorded."
          action: "Make room on its disk, or name a file that it can write in `audit.file`."

      - alert: EpochalGatewayConnectionsShort
        expr: epochal_gateway_connections > 0.9 * epochal_gateway_connections_limit
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Callers hold nearly all the connections that the gateway can have, so it closes idle ones."
          action: "Find the caller that leaves them open, or raise the limit on open files."

      - alert: EpochalGatewayCallersRefused
        expr: rate(epochal_gateway_responses_total{status="401"}[5m]) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Calls keep coming with no valid credential."
          action: "Find their address in the audit trail. A caller may have missed a change of token or certificate, or someone is guessing."

  # A bank's gateways all see the same payments and balances, so each of them raises these.
  - name: epochal-scheme
    rules:
      - alert: EpochalIncomingPaymentsTimingOut
        expr: increase(epochal_gateway_incoming_timeouts_total[5m]) > 0
        labels: {severity: page}
        annotations:
          summary: "Payments to this bank have expired because it did not answer them in time."
          action: "Look at the system that answers payments, and sign off until it is back. If `epochal_gateway_payments_total` shows one payer only, that payer may give too little time."

      - alert: EpochalBalanceNearFloor
        expr: >-
          epochal_gateway_balance >= epochal_gateway_balance_floor and (
          epochal_gateway_balance < 1.2 * epochal_gateway_balance_floor
          or predict_linear(epochal_gateway_balance[15m], 1800) < epochal_gateway_balance_floor)
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "Account {{ $labels.account }} is within a fifth of its floor, or will reach it in half an hour at this pace."
          action: "Have the treasury top it up."

      - alert: EpochalBalanceBelowFloor
        expr: epochal_gateway_balance < epochal_gateway_balance_floor
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Account {{ $labels.account }} is below its floor, and its payments are refused once it is empty."
          action: "Have the treasury top it up."

      - alert: EpochalSignedOff
        expr: epochal_gateway_signed_off == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.bic }} is signed off, so other banks' payments to it are refused."
          action: "Sign on once the maintenance is over."
