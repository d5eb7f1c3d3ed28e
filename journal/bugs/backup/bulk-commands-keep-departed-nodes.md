# A backup lost its hold when its nodes were replaced

Found by a model that wrote none of the code, testing the operator's tools.

**Symptom.** Three nodes joined during a backup, and the first three left. The hold expired without a warning, and the backup failed for good.

**Cause.** A bulk job listed the nodes for its administrative calls only at its start, and ignored failed renewals.

**Fix.** It asks for the nodes every 2 s, and warns at the first failed renewal.

**Test.** `TestJobLearnsOfANodeThatJoinsWhileItRuns` failed before. The finder's script passes.

**Cost.** One `GetCluster` call every 2 s.
