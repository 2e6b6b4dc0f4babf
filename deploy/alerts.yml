# `page` means that someone must act now. Each alert's `action` says what to do.
groups:
  - name: epochal
    rules:
      - alert: EpochalDown
        expr: up{job="epochal"} == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The node is not running, or its replica is stuck."
          action: "Read the last line of its log, which says why it stopped."

      # Each restart resets the other alerts' waits. A scrape may miss the gap, or never find the node up for long enough to read its metrics.
      - alert: EpochalCrashLooping
        expr: changes(epochal_start_timestamp_seconds[15m]) > 3 or resets(up{job="epochal"}[15m]) > 3
        labels: {severity: page}
        annotations:
          summary: "The node keeps stopping and starting again."
          action: "Read the last line before each `starting` in its log. If none says why it stopped, see whether it runs out of memory."

      - alert: EpochalNotReady
        expr: epochal_serving == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The node has no recent certificate, and is turning clients away."
          action: "If its role is `replaying` or `copying`, wait. Otherwise follow docs/operate/runbooks.md#a-lost-quorum"

      - alert: EpochalNeedsOperator
        expr: epochal_trouble == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The node cannot go on by itself. The console says what it needs."
          action: "Do what the console or /ready says. Most often that is docs/operate/runbooks.md#renew-trust"

      - alert: EpochalCosignerUnavailable
        expr: epochal_seated == 1 and epochal_cosigner_ready == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The node has a seat and cannot use its cosigner, so it does not vote."
          action: "Follow docs/operate/runbooks.md#the-cosigner-is-down"

      - alert: EpochalSeatIdle
        expr: epochal_seated == 1 and epochal_voting == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The node has a seat but does not vote, so it counts as a fault."
          action: "If it is catching up, wait. If it has lost its voting key, it needs a close, which the governors can call."

      - alert: EpochalQuorumLost
        expr: epochal_stake_voting < epochal_stake_quorum unless epochal_replaced == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The node sees less than a quorum of the stake voting."
          action: "If the other members are well, check your own network. Otherwise follow docs/operate/runbooks.md#a-lost-quorum"

      - alert: EpochalMarginThin
        expr: (epochal_stake_whole - epochal_stake_quorum) / epochal_stake < 0.1 and epochal_stake_voting >= epochal_stake_quorum
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Losing another tenth of the stake would stop the network."
          action: "Call the members that the console shows as not voting or rebuilding, and put off your own maintenance."

      - alert: EpochalMemberNotVoting
        expr: epochal_member_voting == 0 and on (instance) epochal_serving == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.name }} has a seat and is not voting."
          action: "Call that member. If it is connected, it has probably lost its voting key or fallen behind."

      - alert: EpochalRivalHistory
        expr: epochal_rival_peers > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "A peer follows a history that contradicts this node's."
          action: "The log names the peer. Follow docs/operate/runbooks.md#a-conflict"

      - alert: EpochalRebuilding
        expr: epochal_voting == 1 and epochal_whole == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The validator votes, but cannot serve the whole history, so it is no margin."
          action: "Tell the others to replace no disk. `epochal status` shows its gap, or says that its own archive fails. If all have the gap, follow docs/operate/history.md#a-gap-that-nobody-can-fill"

      - alert: EpochalHistoryUnderHeld
        expr: epochal_history_least_held_stake < epochal_stake_quorum
        for: 6h
        labels: {severity: ticket}
        annotations:
          summary: "Less than a quorum vouches for part of the log, so a departed member must keep running."
          action: "Find the members whose epochal_history_complete is 0, or that have fewer than two sound archives."

      - alert: EpochalPublicArchiveUnsound
        expr: epochal_public_archives_sound < epochal_public_archives
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "A public archive cannot be reached, or has lost part of the log."
          action: "The log names the archive and the volume. Check that config.toml lists the archive, and restore any loss from another, object for object."

      - alert: EpochalEvidence
        expr: increase(epochal_milestones_total{milestone="found_evidence"}[1h]) > 0
        labels: {severity: page}
        annotations:
          summary: "A validator has signed twice."
          action: "The culprit loses its seat at the next close, which the governors can call now. If its key had retired, they follow docs/operate/governing.md#decide-on-an-accusation"

      - alert: EpochalRollCallStuck
        expr: epochal_roll_call_open == 1 and changes(epochal_epoch[10m]) == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A roll call has been open for ten minutes."
          action: "Call the members that the console shows as not having answered."

      - alert: EpochalTimeouts
        expr: >-
          rate(epochal_milestones_total{milestone="timed_out"}[5m])
          > ignoring (milestone) 0.09 * rate(epochal_milestones_total{milestone="entered_view"}[5m])
          and ignoring (milestone) increase(epochal_milestones_total{milestone="timed_out"}[5m]) > 3
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Over 9% of views end in a timeout."
          action: "Check the clock, the disk's latency, and the dashboard's `Replica thread busy`."

      - alert: EpochalSlow
        expr: histogram_quantile(0.99, rate(epochal_wait_seconds_bucket[1m])) > 2
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The slowest 1% of requests wait over two seconds."
          action: "Check the clock and the disk's latency, and find the bottleneck by docs/operate/monitoring.md#the-bottleneck"

      - alert: EpochalOverloaded
        expr: rate(epochal_problems_total{code="BUSY"}[1m]) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Clients are being told to retry because the queues are full."
          action: "Spread your clients over observers, or have them batch their transfers."

      - alert: EpochalWireVersionsDiffer
        expr: epochal_member_wire_version != on (instance) group_left epochal_wire_version
        for: 1d
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.name }} and this node are a wire version apart. Two apart, they could not connect."
          action: "Take no further release until whichever of you is behind has followed docs/operate/upgrading.md"

      - alert: EpochalTransfersStopped
        expr: rate(epochal_transfers_total[5m]) == 0 and rate(epochal_transfers_total[1h]) > 1
        labels: {severity: ticket}
        annotations:
          summary: "The network was busy, and has made no transfer for five minutes."
          action: "If the node is ready, the network commits and nobody is paying, so look at the clients."

      - alert: EpochalRefusals
        expr: sum without (reason) (rate(epochal_refusals_total[5m])) > 1 + 0.1 * rate(epochal_transfers_total[5m])
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The ledger refuses more than one for every ten transfers that it makes."
          action: "The label `reason` of epochal_refusals_total says why. It counts the whole network's, so find the sender in the log."

      - alert: EpochalDiskSlow
        expr: histogram_quantile(0.99, rate(epochal_disk_sync_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The slowest 1% of fsyncs in {{ $labels.folder }}/ take over 100 ms, and votes wait for them."
          action: "Move whatever else uses the disk, or get a faster one."

      - alert: EpochalDiskFilling
        expr: predict_linear(epochal_disk_free_bytes[6h], 3 * 86400) < 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "At this rate the disk of {{ $labels.folder }}/ is full within three days."
          action: "Enlarge the disk, or archive and prune by docs/operate/storage.md#the-archive"

      - alert: EpochalDiskNearlyFull
        expr: epochal_disk_free_bytes / epochal_disk_size_bytes < 0.05
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.folder }}/ is over 95% full. The node stops when a write fails."
          action: "Enlarge the disk, or archive and prune by docs/operate/storage.md#the-archive"

      - alert: EpochalArchiveBehind
        expr: epochal_archive_lag_entries > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The archive has not caught up for half an hour. What it lacks cannot be pruned."
          action: "The log says why the archive fails. If it says nothing, the link is too slow."

      - alert: EpochalKeyQuotaFilling
        expr: >-
          epochal_own_idempotency_keys > 0.8 * epochal_own_idempotency_keys_quota
          or predict_linear(epochal_own_idempotency_keys[1d], 14 * 86400) > epochal_own_idempotency_keys_quota
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "This bank has used four fifths of its quota of idempotency keys, or will use all of it within two weeks."
          action: "Ask the governors to raise its quota of accounts, which its keys count against. At the quota, its gateways take no new order."

      - alert: EpochalCertificateExpiring
        expr: epochal_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The client API's certificate expires within three weeks."
          action: "Replace the certificate's files, which takes no restart. If the alert stays, the log says why the node kept the old ones."

      - alert: EpochalCertificateNearlyExpired
        expr: epochal_certificate_expiry_timestamp_seconds - time() < 2 * 86400
        labels: {severity: page}
        annotations:
          summary: "The client API's certificate expires within two days, and clients will then refuse it."
          action: "Replace the certificate's files, which takes no restart. If the alert stays, the log says why the node kept the old ones."

      - alert: EpochalTokenExpiring
        expr: epochal_credential_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "A client's token expires within a week."
          action: "config.toml shows whose it is. List a new one under another name, by docs/operate/access.md"

      - alert: EpochalKeyChangePending
        expr: epochal_own_key_changes > 0
        labels: {severity: page}
        annotations:
          summary: "One of your offline keys has asked to replace the other. If that was not you, it is stolen."
          action: "If you did not ask for it, answer within the delay by docs/operate/runbooks.md#recover-an-operator-key"
