# Example Prometheus alert rules. They expect one scrape job, named parakv, that
# covers every node of one cluster. docs/reference/monitoring.md says how to respond.
groups:
  - name: parakv
    rules:
      - alert: ParakvRangesUnavailable
        expr: max(parakv_ranges{job="parakv"}) - sum(parakv_leased_ranges{job="parakv"}) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} ranges have no leaseholder among the scraped nodes."

      - alert: ParakvNoNodeReady
        expr: absent(parakv_ready{job="parakv"} == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No scraped node is ready.

      - alert: ParakvNodeDown
        expr: up{job="parakv"} == 0 or parakv_ready{job="parakv"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready."

      - alert: ParakvUnderReplicated
        expr: sum(parakv_under_replicated_groups{job="parakv"}) > 0
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} groups would stop serving after one more failure."

      - alert: ParakvSystemGroupUnavailable
        expr: sum(parakv_system_group_lease{job="parakv"}) == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The system group has no leaseholder, so nothing is repaired or moved.

      - alert: ParakvDiskFull
        expr: parakv_disk_full{job="parakv"} == 1
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, so puts and adds need both other replicas."

      - alert: ParakvDiskFilling
        expr: predict_linear(parakv_free_disk_bytes{job="parakv"}[6h], 2 * 86400) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within two days at its present rate."

      - alert: ParakvLockStuck
        expr: parakv_oldest_lock_age_seconds{job="parakv"} > 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "A lock on {{ $labels.instance }} is {{ $value | humanizeDuration }} old."

      - alert: ParakvCommitsStalled
        expr: sum(parakv_stalled_commits{job="parakv"}) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} commits have had no response for over a second."

      - alert: ParakvTransactionsFailing
        # Duplicates and declines are answers. This also covers clients whose timeout is too short for a stall to show.
        expr: |
          sum(rate(parakv_events_total{job="parakv", event="transaction_aborted"}[2m]))
            - sum(rate(parakv_events_total{job="parakv", event="condition_failed"}[2m]))
            > 1 + sum(rate(parakv_events_total{job="parakv", event="transaction_committed"}[2m]))
        for: 2m
        labels: {severity: page}
        annotations:
          summary: More transactions abort than commit.

      - alert: ParakvCommitLatencyHigh
        expr: |
          histogram_quantile(0.99, sum by (le) (rate(parakv_commit_stage_seconds_bucket{job="parakv", stage="commit"}[5m])))
            - histogram_quantile(0.5, sum by (le) (rate(parakv_commit_stage_seconds_bucket{job="parakv", stage="consensus"}[5m])))
            > 0.02
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 commit latency is {{ $value | humanizeDuration }} above one consensus round."

      - alert: ParakvLogSyncSlow
        expr: histogram_quantile(0.99, rate(parakv_commit_stage_seconds_bucket{job="parakv", stage="log_sync"}[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 log sync on {{ $labels.instance }} takes {{ $value | humanizeDuration }}."

      - alert: ParakvStoreBacklog
        expr: avg_over_time(parakv_store_backlog{job="parakv"}[5m]) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Flushes or compactions on {{ $labels.instance }} do not keep up with its writes."

      - alert: ParakvWriteStalls
        expr: increase(parakv_store_write_stalls_total{job="parakv"}[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "An event loop of {{ $labels.instance }} waited for a flush."

      - alert: ParakvKeyFilterSaturated
        expr: |
          rate(parakv_store_filter_false_positives_total{job="parakv"}[10m])
            > 100 + 0.05 * rate(parakv_store_filter_negatives_total{job="parakv"}[10m])
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanize }} reads of absent keys per second reach the tables of {{ $labels.instance }}."

      - alert: ParakvOverloaded
        expr: rate(parakv_events_total{job="parakv", event="request_shed"}[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses {{ $value | humanize }} requests per second."

      - alert: ParakvAmbiguousCommits
        expr: sum(increase(parakv_events_total{job="parakv", event="transaction_ambiguous"}[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Coordinators lost contact with the records of commits.

      - alert: ParakvElectionsFrequent
        expr: sum(rate(parakv_events_total{job="parakv", event="election_started"}[5m])) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Leaseholders have kept failing or stalling for 30 minutes.

      - alert: ParakvDataQuarantined
        expr: parakv_events_total{job="parakv", event="data_quarantined"} > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} set its data aside, because it was corrupt or rolled back, or the node was retired."

      - alert: ParakvDiskCorruption
        expr: parakv_events_total{job="parakv", event=~"table_repaired|store_rows_lost"} > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found corrupt tables on its disk."

      - alert: ParakvReplicasDiffer
        expr: parakv_differing_groups{job="parakv"} > 0 or parakv_routes_differ{job="parakv"} > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has replicas or routes that differ. Run `parakv verify`."

      - alert: ParakvDifferenceRepaired
        expr: parakv_events_total{job="parakv", event=~"row_repaired|route_repaired"} > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} repaired rows or routes. Earlier reads of those keys may have been wrong."

      - alert: ParakvNodeIDsRunningOut
        expr: min(parakv_remaining_node_ids{job="parakv"}) < 1000
        labels: {severity: warning}
        annotations:
          summary: "The cluster has {{ $value }} node IDs left. Without one, no empty node can join."

      - alert: ParakvAccessFilesDiffer
        expr: max(parakv_access_files_checksum{job="parakv"}) != min(parakv_access_files_checksum{job="parakv"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The nodes use different grants or revocation lists, so some permit what others refuse."

      - alert: ParakvAccessFilesInvalid
        expr: parakv_access_files_invalid{job="parakv"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} ignores an invalid file in its TLS directory, and may not start with it."

      - alert: ParakvAuditLogFailing
        expr: parakv_audit_log_failing{job="parakv"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write its audit log."

      - alert: ParakvCertificateExpiring
        expr: parakv_certificate_expiry_timestamp_seconds{job="parakv"} - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
