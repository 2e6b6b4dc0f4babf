# Every alert fires for the gateway that has its fault, and none for the well one.
rule_files: [gateway-alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="epochal-gateway", instance="well"}', values: 1x30}
      - {series: 'up{job="epochal-gateway", instance="ill"}', values: 0x30}
      - {series: 'epochal_gateway_healthy{part="store", instance="well"}', values: 1x30}
      - {series: 'epochal_gateway_healthy{part="store", instance="ill"}', values: 0x30}
      - {series: 'epochal_gateway_responses_total{status="200", instance="well"}', values: 0+600x30}
      - {series: 'epochal_gateway_responses_total{status="503", instance="well"}', values: 0+6x30}
      - {series: 'epochal_gateway_responses_total{status="200", instance="ill"}', values: 0+600x30}
      - {series: 'epochal_gateway_responses_total{status="503", instance="ill"}', values: 0+60x30}
      - {series: 'epochal_gateway_overdue_orders{instance="well"}', values: 0x30}
      - {series: 'epochal_gateway_overdue_orders{instance="ill"}', values: 3x30}
      - {series: 'epochal_gateway_events_as_of_seconds{instance="well"}', values: 0+60x30}
      - {series: 'epochal_gateway_events_as_of_seconds{instance="ill"}', values: 60x30}
      - {series: 'epochal_gateway_webhook_failures_total{instance="well"}', values: 0x20 1x10}
      - {series: 'epochal_gateway_webhook_failures_total{instance="ill"}', values: 0+2x30}
      - {series: 'epochal_gateway_certificate_expiry_seconds{instance="well"}', values: 9000000x30}
      - {series: 'epochal_gateway_certificate_expiry_seconds{instance="plain"}', values: 0x30}
      - {series: 'epochal_gateway_certificate_expiry_seconds{instance="ill"}', values: 900000x30}
      - {series: 'epochal_gateway_settings_loaded{instance="well"}', values: 1x30}
      - {series: 'epochal_gateway_callers_waiting{instance="well"}', values: 0x30}
      - {series: 'epochal_gateway_settings_loaded{instance="ill"}', values: 0x30}
      - {series: 'epochal_gateway_logins_refused{instance="well"}', values: 0x30}
      - {series: 'epochal_gateway_logins_refused{instance="ill"}', values: 1x30}
      - {series: 'epochal_gateway_audit_stuck{instance="well"}', values: 0x30}
      - {series: 'epochal_gateway_audit_lost_total{instance="well"}', values: 5x30}
      - {series: 'epochal_gateway_audit_lost_total{instance="ill"}', values: 0+100x30}
      - {series: 'epochal_gateway_connections{instance="well"}', values: 10x30}
      - {series: 'epochal_gateway_connections_limit{instance="well"}', values: 100x30}
      - {series: 'epochal_gateway_connections{instance="ill"}', values: 99x30}
      - {series: 'epochal_gateway_connections_limit{instance="ill"}', values: 100x30}
      - {series: 'epochal_gateway_responses_total{status="401", instance="well"}', values: 0+1x30}
      - {series: 'epochal_gateway_responses_total{status="401", instance="ill"}', values: 0+30x30}
    promql_expr_test:
      - eval_time: 30m
        expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="EpochalGatewayDown", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalGatewayUnhealthy", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalGatewayFailing", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalGatewayOrdersOverdue", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalGatewayEventsBehind", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalGatewayWebhookFailing", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalGatewayCertificateExpiring", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalGatewaySettingsNotInForce", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalGatewayLoginsRefused", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalGatewayAuditTrailFailing", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalGatewayConnectionsShort", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalGatewayCallersRefused", instance="ill"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'epochal_gateway_incoming_timeouts_total{instance="well"}', values: 0x10 3x20}
      - {series: 'epochal_gateway_incoming_timeouts_total{instance="ill"}', values: 0x28 1x2}
      - {series: 'epochal_gateway_signed_off{instance="well"}', values: 0x20 1x10}
      - {series: 'epochal_gateway_signed_off{instance="ill"}', values: 1x30}
      - {series: 'epochal_gateway_balance{instance="well"}', values: 900-1x30}
      - {series: 'epochal_gateway_balance{instance="no-floor"}', values: 0x30}
      - {series: 'epochal_gateway_balance{instance="near"}', values: 110x30}
      - {series: 'epochal_gateway_balance{instance="falling"}', values: 1000-20x30}
      - {series: 'epochal_gateway_balance{instance="below"}', values: 99x30}
      - {series: 'epochal_gateway_balance_floor{instance="well"}', values: 100x30}
      - {series: 'epochal_gateway_balance_floor{instance="near"}', values: 100x30}
      - {series: 'epochal_gateway_balance_floor{instance="falling"}', values: 100x30}
      - {series: 'epochal_gateway_balance_floor{instance="below"}', values: 100x30}
    promql_expr_test:
      - eval_time: 30m
        expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="EpochalIncomingPaymentsTimingOut", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalSignedOff", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalBalanceNearFloor", instance="near"}', value: 1}
          - {labels: '{alertname="EpochalBalanceNearFloor", instance="falling"}', value: 1}
          - {labels: '{alertname="EpochalBalanceBelowFloor", instance="below"}', value: 1}
