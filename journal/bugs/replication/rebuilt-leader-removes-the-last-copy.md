# A rebuilt leader removed the voter with the last copy of a row

**Found by** a model that wrote none of the code, as a lead while testing the protection of last copies. The loss was shown in the simulation only.

**Symptom.** At cluster version 1, `verify` lists a row that only one voter has. Another voter is rebuilt without reaching that one, and takes the lease before the next pass.
While the first voter restarts, a pending move replaces it.

**Cause.** Only a leader that knows of the difference keeps the voters. A copy learned of it from disputes, which version 1 lacks, or from rows that differ, but its source and reference both lacked the row.

**Fix.** A learner inherits the difference of its reference. No message changes: a replica lists its learners among the compared replicas exactly while it has a difference.
The inherited verdict has the lowest timestamp, so that of any pass takes precedence.

**Test.** `TestRebuiltLeaderKeepsTheLastCopyOfAListedRow` fails without the fix. Its first versions passed without it: a running voter is the source of its own move, and the check of that copy finds the difference.

**Cost.** One more round trip in the check of such a copy. If the reference's difference is outdated, the copy also keeps the voters until the next pass.

## An uncompared group

A new replica is never uncompared, so the same steps lose a row that no pass has listed yet. `TestRebuiltLeaderKeepsTheLastCopyOfAnUncomparedRow` shows it as an expected failure.
No response says that a reference is uncompared, so a fix needs a new field, and a first pass that can start after the node's start. That was not built.
