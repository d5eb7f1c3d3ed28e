# Example Prometheus alert rules for the --http-listen of `parakv backup --continuous`, as the job parakv-backup,
# and of `parakv restore --follow`, as the job parakv-standby. docs/guide/continuous-backup.md says how to respond.
groups:
  - name: parakv-backup
    rules:
      - alert: ParakvRecoveryPointOld
        expr: parakv_backup_recovery_point_age_seconds{job="parakv-backup"} > 30
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The backup lacks the commits of the last {{ $value }} seconds."

      - alert: ParakvBackupDown
        expr: absent(parakv_backup_recovery_point_age_seconds{job="parakv-backup"})
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "No continuous backup is running."

      - alert: ParakvSnapshotOld
        expr: parakv_backup_snapshot_age_seconds{job="parakv-backup"} > 2 * 86400
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "The backup has completed no snapshot for two days."

      - alert: ParakvSnapshotFailing
        expr: parakv_backup_snapshot_failing{job="parakv-backup"} == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Each attempt of a snapshot or of the pruning fails, and the cluster retains history for the snapshot."

      - alert: ParakvStandbyLagging
        expr: parakv_standby_lag_seconds{job="parakv-standby"} > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The standby is {{ $value }} seconds behind, which a promotion must replay first."

      - alert: ParakvStandbyDown
        expr: up{job="parakv-standby"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not update its standby."
