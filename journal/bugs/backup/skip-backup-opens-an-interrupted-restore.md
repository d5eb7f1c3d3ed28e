# `promote --skip-backup` opened an interrupted `restore --until`

**Found by** a model that wrote none of the code, reading it. Another one reproduced it on processes.

**Symptom.** A `restore --until` stopped at a missing segment. `promote` refused the cluster, but with `--skip-backup` it opened it at the snapshot, without the later commits. The restore could then not be finished.

**Cause.** That path did not call `selectLimit`, which knows the command that set the limit.

**Fix.** It does. An earlier `--until`, or `restore --abandon`, still opens such a cluster.

**Test.** `TestPromotionWithoutTheBackupRefusesAnInterruptedRestoreUntil` failed without the fix. On processes the command now fails, and the repeated restore has every row.
