# `backup changes` accepted the position of another cluster

**Found by** a model that wrote none of the code, reading it. Another one reproduced it on processes.

**Symptom.** With a commit timestamp of a restored cluster as `--after`, `parakv changes` on the source failed, but `backup changes` on the source's backup printed the later commits.
A consumer with such a position would skip the earlier ones without an error.

**Cause.** The command checked only the restorable interval.

**Fix.** A backup stores no node ID offset, so `CheckPositionOrigin` compares the position's node bits with those of the recovery point and the snapshots. Times and the backup's own commits always pass.

**Test.** `TestBackupRefusesThePositionsOfARestoredCluster`. On processes, the command exited with 0 before the fix and with 1 after it.

**Limit.** As in a cluster, an unrelated cluster's position passes. So may one from after an abandonment, whose offset is close.
