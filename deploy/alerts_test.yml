# promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a healthy node raises no alert
    interval: 1m
    input_series:
      - {series: 'up{job="parakv", instance="a"}', values: 1x60}
      - {series: 'parakv_ready{job="parakv", instance="a"}', values: 1x60}
      - {series: 'parakv_ranges{job="parakv", instance="a"}', values: 100x60}
      - {series: 'parakv_remaining_node_ids{job="parakv", instance="a"}', values: 4000x60}
      - {series: 'parakv_leased_ranges{job="parakv", instance="a"}', values: 100x60}
      - {series: 'parakv_under_replicated_groups{job="parakv", instance="a"}', values: 0x60}
      - {series: 'parakv_disk_full{job="parakv", instance="a"}', values: 0x60}
      - {series: 'parakv_free_disk_bytes{job="parakv", instance="a"}', values: 1000000-1x60}
      - {series: 'parakv_system_group_lease{job="parakv", instance="a"}', values: 1x60}
      - {series: 'parakv_oldest_lock_age_seconds{job="parakv", instance="a"}', values: 0.03x60}
      - {series: 'parakv_stalled_commits{job="parakv", instance="a"}', values: 0x60}
      - {series: 'parakv_events_total{job="parakv", instance="a", event="transaction_committed"}', values: 0+600x60}
      - {series: 'parakv_events_total{job="parakv", instance="a", event="transaction_aborted"}', values: 0+6000x60}
      - {series: 'parakv_events_total{job="parakv", instance="a", event="condition_failed"}', values: 0+5900x60}
      - {series: 'parakv_events_total{job="parakv", instance="a", event="request_shed"}', values: 7x60}
      - {series: 'parakv_events_total{job="parakv", instance="a", event="transaction_ambiguous"}', values: 7x60}
      - {series: 'parakv_events_total{job="parakv", instance="a", event="election_started"}', values: 7x60}
      - {series: 'parakv_events_total{job="parakv", instance="a", event="data_quarantined"}', values: 0x60}
      - {series: 'parakv_certificate_expiry_timestamp_seconds{job="parakv", instance="a"}', values: 31536000x60}
      - {series: 'parakv_access_files_checksum{job="parakv", instance="a"}', values: 5x60}
      - {series: 'parakv_access_files_checksum{job="parakv", instance="b"}', values: 5x60}
      - {series: 'parakv_access_files_invalid{job="parakv", instance="a"}', values: 0x60}
      - {series: 'parakv_audit_log_failing{job="parakv", instance="a"}', values: 0x60}
      - {series: 'parakv_commit_stage_seconds_bucket{job="parakv", instance="a", stage="commit", le="0.01"}', values: 0+100x60}
      - {series: 'parakv_commit_stage_seconds_bucket{job="parakv", instance="a", stage="commit", le="+Inf"}', values: 0+100x60}
      - {series: 'parakv_commit_stage_seconds_bucket{job="parakv", instance="a", stage="consensus", le="0.01"}', values: 0+100x60}
      - {series: 'parakv_commit_stage_seconds_bucket{job="parakv", instance="a", stage="consensus", le="+Inf"}', values: 0+100x60}
      - {series: 'parakv_commit_stage_seconds_bucket{job="parakv", instance="a", stage="log_sync", le="0.01"}', values: 0+100x60}
      - {series: 'parakv_commit_stage_seconds_bucket{job="parakv", instance="a", stage="log_sync", le="+Inf"}', values: 0+100x60}
      - {series: 'parakv_store_backlog{job="parakv", instance="a"}', values: 0x60}
      - {series: 'parakv_store_write_stalls_total{job="parakv", instance="a"}', values: 7x60}
      - {series: 'parakv_store_filter_negatives_total{job="parakv", instance="a"}', values: 0+2000000x60}
      - {series: 'parakv_store_filter_false_positives_total{job="parakv", instance="a"}', values: 0+20000x60}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 45m, exp_samples: []}

  - name: each fault raises its alert
    interval: 1m
    input_series:
      - {series: 'up{job="parakv", instance="a"}', values: 1x60}
      - {series: 'up{job="parakv", instance="b"}', values: 0x60}
      - {series: 'parakv_ready{job="parakv", instance="a"}', values: 0x60}
      - {series: 'parakv_ranges{job="parakv", instance="a"}', values: 100x60}
      - {series: 'parakv_remaining_node_ids{job="parakv", instance="a"}', values: 999x60}
      - {series: 'parakv_leased_ranges{job="parakv", instance="a"}', values: 60x60}
      - {series: 'parakv_under_replicated_groups{job="parakv", instance="a"}', values: 2x60}
      - {series: 'parakv_disk_full{job="parakv", instance="a"}', values: 1x60}
      - {series: 'parakv_free_disk_bytes{job="parakv", instance="a"}', values: 1000000-1000x60}
      - {series: 'parakv_system_group_lease{job="parakv", instance="a"}', values: 0x60}
      - {series: 'parakv_oldest_lock_age_seconds{job="parakv", instance="a"}', values: 0+60x60}
      - {series: 'parakv_stalled_commits{job="parakv", instance="a"}', values: 3x60}
      - {series: 'parakv_events_total{job="parakv", instance="a", event="transaction_committed"}', values: 0+600x60}
      - {series: 'parakv_events_total{job="parakv", instance="a", event="transaction_aborted"}', values: 0+6000x60}
      - {series: 'parakv_events_total{job="parakv", instance="a", event="condition_failed"}', values: 0+60x60}
      - {series: 'parakv_events_total{job="parakv", instance="a", event="request_shed"}', values: 0+7x60}
      - {series: 'parakv_events_total{job="parakv", instance="a", event="transaction_ambiguous"}', values: 0+7x60}
      - {series: 'parakv_events_total{job="parakv", instance="a", event="election_started"}', values: 0+7x60}
      - {series: 'parakv_events_total{job="parakv", instance="a", event="data_quarantined"}', values: 1x60}
      - {series: 'parakv_events_total{job="parakv", instance="a", event="table_repaired"}', values: 1x60}
      - {series: 'parakv_events_total{job="parakv", instance="a", event="row_repaired"}', values: 1x60}
      - {series: 'parakv_differing_groups{job="parakv", instance="a"}', values: 1x60}
      - {series: 'parakv_certificate_expiry_timestamp_seconds{job="parakv", instance="a"}', values: 86400x60}
      - {series: 'parakv_access_files_checksum{job="parakv", instance="a"}', values: 5x60}
      - {series: 'parakv_access_files_checksum{job="parakv", instance="b"}', values: 6x60}
      - {series: 'parakv_access_files_invalid{job="parakv", instance="a"}', values: 1x60}
      - {series: 'parakv_audit_log_failing{job="parakv", instance="a"}', values: 1x60}
      - {series: 'parakv_commit_stage_seconds_bucket{job="parakv", instance="a", stage="commit", le="0.1"}', values: 0+100x60}
      - {series: 'parakv_commit_stage_seconds_bucket{job="parakv", instance="a", stage="commit", le="+Inf"}', values: 0+100x60}
      - {series: 'parakv_commit_stage_seconds_bucket{job="parakv", instance="a", stage="consensus", le="0.01"}', values: 0+100x60}
      - {series: 'parakv_commit_stage_seconds_bucket{job="parakv", instance="a", stage="consensus", le="+Inf"}', values: 0+100x60}
      - {series: 'parakv_commit_stage_seconds_bucket{job="parakv", instance="a", stage="log_sync", le="0.1"}', values: 0+100x60}
      - {series: 'parakv_commit_stage_seconds_bucket{job="parakv", instance="a", stage="log_sync", le="+Inf"}', values: 0+100x60}
      - {series: 'parakv_store_backlog{job="parakv", instance="a"}', values: 0.5x60}
      - {series: 'parakv_store_write_stalls_total{job="parakv", instance="a"}', values: 0+7x60}
      - {series: 'parakv_store_filter_negatives_total{job="parakv", instance="a"}', values: 0+2000000x60}
      - {series: 'parakv_store_filter_false_positives_total{job="parakv", instance="a"}', values: 0+500000x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="ParakvRangesUnavailable"}', value: 1}
          - {labels: '{alertname="ParakvNoNodeReady"}', value: 1}
          - {labels: '{alertname="ParakvNodeDown"}', value: 2}
          - {labels: '{alertname="ParakvUnderReplicated"}', value: 1}
          - {labels: '{alertname="ParakvSystemGroupUnavailable"}', value: 1}
          - {labels: '{alertname="ParakvDiskFull"}', value: 1}
          - {labels: '{alertname="ParakvDiskFilling"}', value: 1}
          - {labels: '{alertname="ParakvLockStuck"}', value: 1}
          - {labels: '{alertname="ParakvCommitsStalled"}', value: 1}
          - {labels: '{alertname="ParakvTransactionsFailing"}', value: 1}
          - {labels: '{alertname="ParakvCommitLatencyHigh"}', value: 1}
          - {labels: '{alertname="ParakvLogSyncSlow"}', value: 1}
          - {labels: '{alertname="ParakvOverloaded"}', value: 1}
          - {labels: '{alertname="ParakvAmbiguousCommits"}', value: 1}
          - {labels: '{alertname="ParakvElectionsFrequent"}', value: 1}
          - {labels: '{alertname="ParakvDataQuarantined"}', value: 1}
          - {labels: '{alertname="ParakvDiskCorruption"}', value: 1}
          - {labels: '{alertname="ParakvReplicasDiffer"}', value: 1}
          - {labels: '{alertname="ParakvDifferenceRepaired"}', value: 1}
          - {labels: '{alertname="ParakvNodeIDsRunningOut"}', value: 1}
          - {labels: '{alertname="ParakvCertificateExpiring"}', value: 1}
          - {labels: '{alertname="ParakvAccessFilesDiffer"}', value: 1}
          - {labels: '{alertname="ParakvAccessFilesInvalid"}', value: 1}
          - {labels: '{alertname="ParakvAuditLogFailing"}', value: 1}
          - {labels: '{alertname="ParakvStoreBacklog"}', value: 1}
          - {labels: '{alertname="ParakvWriteStalls"}', value: 1}
          - {labels: '{alertname="ParakvKeyFilterSaturated"}', value: 1}
