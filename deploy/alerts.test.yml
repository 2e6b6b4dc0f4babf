# Every alert fires for the node that has its fault, and none for the well one.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="epochal", instance="well"}', values: 1x20}
      - {series: 'up{job="epochal", instance="ill"}', values: 0x20}
      - {series: 'epochal_serving{instance="well"}', values: 1x20}
      - {series: 'epochal_serving{instance="ill"}', values: 0x20}
      - {series: 'epochal_trouble{instance="well"}', values: 0x20}
      - {series: 'epochal_trouble{instance="ill"}', values: 1x20}
      - {series: 'epochal_seated{instance="well"}', values: 1x20}
      - {series: 'epochal_seated{instance="ill"}', values: 1x20}
      - {series: 'epochal_seated{instance="observer"}', values: 0x20}
      - {series: 'epochal_cosigner_ready{instance="well"}', values: 1x20}
      - {series: 'epochal_cosigner_ready{instance="ill"}', values: 0x20}
      - {series: 'epochal_cosigner_ready{instance="observer"}', values: 0x20}
      - {series: 'epochal_voting{instance="well"}', values: 1x20}
      - {series: 'epochal_voting{instance="ill"}', values: 0x20}
      - {series: 'epochal_voting{instance="wiped"}', values: 1x20}
      - {series: 'epochal_whole{instance="well"}', values: 1x20}
      - {series: 'epochal_whole{instance="wiped"}', values: 0x20}
      - {series: 'epochal_stake{instance="well"}', values: 90x20}
      - {series: 'epochal_stake{instance="ill"}', values: 90x20}
      - {series: 'epochal_stake_quorum{instance="well"}', values: 61x20}
      - {series: 'epochal_stake_quorum{instance="ill"}', values: 61x20}
      - {series: 'epochal_stake_whole{instance="well"}', values: 80x20}
      - {series: 'epochal_stake_whole{instance="ill"}', values: 65x20}
      - {series: 'epochal_stake_voting{instance="well"}', values: 80x20}
      - {series: 'epochal_stake_voting{instance="ill"}', values: 65x20}
      - {series: 'epochal_rival_peers{instance="well"}', values: 0x20}
      - {series: 'epochal_rival_peers{instance="ill"}', values: 1x20}
      - {series: 'epochal_member_voting{member="1", instance="well"}', values: 1x20}
      - {series: 'epochal_member_voting{member="1", instance="ill"}', values: 0x20}
      - {series: 'epochal_member_voting{member="1", instance="witness"}', values: 0x20}
      - {series: 'epochal_serving{instance="witness"}', values: 1x20}
      - {series: 'epochal_epoch{instance="well"}', values: 1+1x20}
      - {series: 'epochal_epoch{instance="ill"}', values: 7x20}
      - {series: 'epochal_roll_call_open{instance="well"}', values: 1x20}
      - {series: 'epochal_roll_call_open{instance="ill"}', values: 1x20}
      - {series: 'epochal_milestones_total{milestone="found_evidence", instance="well"}', values: 0x20}
      - {series: 'epochal_milestones_total{milestone="found_evidence", instance="ill"}', values: 0 1x19}
      - {series: 'epochal_milestones_total{milestone="timed_out", instance="well"}', values: 0+1x20}
      - {series: 'epochal_milestones_total{milestone="timed_out", instance="ill"}', values: 0+30x20}
      - {series: 'epochal_milestones_total{milestone="turn_declined", instance="well"}', values: 0+30x20}
      - {series: 'epochal_milestones_total{milestone="entered_view", instance="well"}', values: 0+240x20}
      - {series: 'epochal_milestones_total{milestone="entered_view", instance="ill"}', values: 0+220x20}
      # Every view fails, and lasts four seconds, since the timeouts have backed off.
      - {series: 'epochal_milestones_total{milestone="timed_out", instance="failing"}', values: 0+15x20}
      - {series: 'epochal_milestones_total{milestone="entered_view", instance="failing"}', values: 0+15x20}
      # One leader in ten fails, among distant validators whose terms are long.
      - {series: 'epochal_milestones_total{milestone="timed_out", instance="distant"}', values: 0+8x20}
      - {series: 'epochal_milestones_total{milestone="entered_view", instance="distant"}', values: 0+80x20}
      - {series: 'epochal_problems_total{code="BUSY", instance="well"}', values: 5x20}
      - {series: 'epochal_problems_total{code="BUSY", instance="ill"}', values: 0+600x20}
      - {series: 'epochal_wait_seconds_bucket{le="0.16", instance="well"}', values: 0+100x20}
      - {series: 'epochal_wait_seconds_bucket{le="0.16", instance="ill"}', values: 0+90x20}
      - {series: 'epochal_wait_seconds_bucket{le="2.56", instance="well"}', values: 0+100x20}
      - {series: 'epochal_wait_seconds_bucket{le="2.56", instance="ill"}', values: 0+90x20}
      - {series: 'epochal_wait_seconds_bucket{le="+Inf", instance="well"}', values: 0+100x20}
      - {series: 'epochal_wait_seconds_bucket{le="+Inf", instance="ill"}', values: 0+100x20}
      - {series: 'epochal_stake{instance="alone"}', values: 90x20}
      - {series: 'epochal_stake_quorum{instance="alone"}', values: 61x20}
      - {series: 'epochal_stake_voting{instance="alone"}', values: 60x20}
      - {series: 'epochal_stake_quorum{instance="replaced"}', values: 61x20}
      - {series: 'epochal_stake_voting{instance="replaced"}', values: 0x20}
      - {series: 'epochal_replaced{instance="replaced"}', values: 1x20}
    promql_expr_test:
      - eval_time: 20m
        expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="EpochalDown", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalNotReady", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalNeedsOperator", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalCosignerUnavailable", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalSeatIdle", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalQuorumLost", instance="alone"}', value: 1}
          - {labels: '{alertname="EpochalRebuilding", instance="wiped"}', value: 1}
          - {labels: '{alertname="EpochalMarginThin", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalMemberNotVoting", instance="witness"}', value: 1}
          - {labels: '{alertname="EpochalRivalHistory", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalEvidence", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalRollCallStuck", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalTimeouts", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalTimeouts", instance="failing"}', value: 1}
          - {labels: '{alertname="EpochalTimeouts", instance="distant"}', value: 1}
          - {labels: '{alertname="EpochalSlow", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalOverloaded", instance="ill"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'epochal_stake_quorum{instance="well"}', values: 61x400}
      - {series: 'epochal_stake_quorum{instance="ill"}', values: 61x400}
      - {series: 'epochal_history_least_held_stake{instance="well"}', values: 90x400}
      - {series: 'epochal_history_least_held_stake{instance="ill"}', values: 60x400}
      - {series: 'epochal_public_archives{instance="well"}', values: 3x400}
      - {series: 'epochal_public_archives{instance="ill"}', values: 3x400}
      - {series: 'epochal_public_archives_sound{instance="well"}', values: 3x400}
      - {series: 'epochal_public_archives_sound{instance="ill"}', values: 2x400}
    promql_expr_test:
      - eval_time: 400m
        expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="EpochalHistoryUnderHeld", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalPublicArchiveUnsound", instance="ill"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'epochal_wire_version{instance="well"}', values: 6x1500}
      - {series: 'epochal_wire_version{instance="ill"}', values: 6x1500}
      - {series: 'epochal_member_wire_version{member="1", instance="well"}', values: 5x1000 6x499}
      - {series: 'epochal_member_wire_version{member="1", instance="ill"}', values: 5x1500}
      - {series: 'epochal_transfers_total{instance="well"}', values: 0+6000x1500}
      - {series: 'epochal_transfers_total{instance="ill"}', values: 0+6000x1500}
      - {series: 'epochal_transfers_total{instance="idle"}', values: 7x1500}
      - {series: 'epochal_transfers_total{instance="stopped"}', values: 0+6000x1490 8940000x9}
      - {series: 'epochal_refusals_total{reason="late", instance="well"}', values: 0+400x1500}
      - {series: 'epochal_refusals_total{reason="late", instance="idle"}', values: 0+1x1500}
      - {series: 'epochal_refusals_total{reason="late", instance="ill"}', values: 0+400x1500}
      - {series: 'epochal_refusals_total{reason="not_owner", instance="ill"}', values: 0+400x1500}
      - {series: 'epochal_disk_sync_seconds_bucket{le="0.008", instance="well"}', values: 0+100x1500}
      - {series: 'epochal_disk_sync_seconds_bucket{le="0.008", instance="ill"}', values: 0+90x1500}
      - {series: 'epochal_disk_sync_seconds_bucket{le="0.128", instance="well"}', values: 0+100x1500}
      - {series: 'epochal_disk_sync_seconds_bucket{le="0.128", instance="ill"}', values: 0+90x1500}
      - {series: 'epochal_disk_sync_seconds_bucket{le="+Inf", instance="well"}', values: 0+100x1500}
      - {series: 'epochal_disk_sync_seconds_bucket{le="+Inf", instance="ill"}', values: 0+100x1500}
      - {series: 'epochal_disk_size_bytes{instance="well"}', values: 100000x1500}
      - {series: 'epochal_disk_size_bytes{instance="ill"}', values: 100000x1500}
      - {series: 'epochal_disk_size_bytes{instance="filling"}', values: 100000x1500}
      - {series: 'epochal_disk_free_bytes{instance="well"}', values: 90000-1x1500}
      - {series: 'epochal_disk_free_bytes{instance="ill"}', values: 4000x1500}
      - {series: 'epochal_disk_free_bytes{instance="filling"}', values: 90000-20x1500}
      - {series: 'epochal_archive_lag_entries{instance="well"}', values: 0x1490 900x9}
      - {series: 'epochal_archive_lag_entries{instance="ill"}', values: 900x1500}
      - {series: 'epochal_certificate_expiry_timestamp_seconds{instance="well"}', values: 9000000x1500}
      - {series: 'epochal_certificate_expiry_timestamp_seconds{instance="ageing"}', values: 900000x1500}
      - {series: 'epochal_certificate_expiry_timestamp_seconds{instance="ill"}', values: 100000x1500}
      - {series: 'epochal_credential_expiry_timestamp_seconds{instance="well"}', values: 900000x1500}
      - {series: 'epochal_credential_expiry_timestamp_seconds{instance="ill"}', values: 100000x1500}
      - {series: 'epochal_own_idempotency_keys{instance="well"}', values: 0+10x1500}
      - {series: 'epochal_own_idempotency_keys{instance="filling"}', values: 0+100x1500}
      - {series: 'epochal_own_idempotency_keys{instance="ill"}', values: 900000x1500}
      - {series: 'epochal_own_idempotency_keys_quota{instance="well"}', values: 1000000x1500}
      - {series: 'epochal_own_idempotency_keys_quota{instance="filling"}', values: 1000000x1500}
      - {series: 'epochal_own_idempotency_keys_quota{instance="ill"}', values: 1000000x1500}
      - {series: 'epochal_own_key_changes{instance="well"}', values: 0x1500}
      - {series: 'epochal_own_key_changes{instance="ill"}', values: 1x1500}
    promql_expr_test:
      - eval_time: 1500m
        expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="EpochalWireVersionsDiffer", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalTransfersStopped", instance="stopped"}', value: 1}
          - {labels: '{alertname="EpochalRefusals", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalDiskSlow", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalDiskFilling", instance="filling"}', value: 1}
          - {labels: '{alertname="EpochalDiskNearlyFull", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalArchiveBehind", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalCertificateExpiring", instance="ageing"}', value: 1}
          - {labels: '{alertname="EpochalCertificateExpiring", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalCertificateNearlyExpired", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalKeyQuotaFilling", instance="filling"}', value: 1}
          - {labels: '{alertname="EpochalKeyQuotaFilling", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalTokenExpiring", instance="ill"}', value: 1}
          - {labels: '{alertname="EpochalKeyChangePending", instance="ill"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'epochal_start_timestamp_seconds{job="epochal", instance="upgraded"}', values: 0x4 300x2 480x2}
      - {series: 'up{job="epochal", instance="upgraded"}', values: 1x4 0 1 1 0 1 1}
      - {series: 'epochal_start_timestamp_seconds{job="epochal", instance="quick"}', values: 0+60x10}
      - {series: 'up{job="epochal", instance="quick"}', values: 1x10}
      - {series: 'up{job="epochal", instance="slow"}', values: 1 0 1 0 1 0 1 0 1 0 1}
    promql_expr_test:
      - eval_time: 10m
        expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="EpochalCrashLooping", instance="quick"}', value: 1}
          - {labels: '{alertname="EpochalCrashLooping", instance="slow"}', value: 1}
