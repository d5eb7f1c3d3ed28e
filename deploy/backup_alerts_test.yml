# promtool test rules deploy/backup_alerts_test.yml
rule_files: [backup_alerts.yml]
evaluation_interval: 1m
tests:
  - name: a fresh backup and standby raise no alert
    interval: 1m
    input_series:
      - {series: 'parakv_backup_recovery_point_age_seconds{job="parakv-backup"}', values: 1.5x420}
      - {series: 'parakv_backup_snapshot_age_seconds{job="parakv-backup"}', values: 80000+60x420}
      - {series: 'parakv_backup_snapshot_failing{job="parakv-backup"}', values: 0x420}
      - {series: 'parakv_standby_lag_seconds{job="parakv-standby"}', values: 2x420}
      - {series: 'up{job="parakv-standby"}', values: 1x420}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 7h, exp_samples: []}
  - name: stalled processes raise the alerts of their ages
    interval: 1m
    input_series:
      - {series: 'parakv_backup_recovery_point_age_seconds{job="parakv-backup"}', values: 1+60x420}
      - {series: 'parakv_backup_snapshot_age_seconds{job="parakv-backup"}', values: 180000+60x420}
      - {series: 'parakv_backup_snapshot_failing{job="parakv-backup"}', values: 1x420}
      - {series: 'parakv_standby_lag_seconds{job="parakv-standby"}', values: 2+60x420}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7h
        exp_samples:
          - {labels: '{alertname="ParakvRecoveryPointOld"}', value: 1}
          - {labels: '{alertname="ParakvSnapshotFailing"}', value: 1}
          - {labels: '{alertname="ParakvSnapshotOld"}', value: 1}
          - {labels: '{alertname="ParakvStandbyLagging"}', value: 1}
  - name: dead processes raise alerts without their metrics
    interval: 1m
    input_series:
      - {series: 'up{job="parakv-standby"}', values: 0x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="ParakvBackupDown"}', value: 1}
          - {labels: '{alertname="ParakvStandbyDown"}', value: 1}
