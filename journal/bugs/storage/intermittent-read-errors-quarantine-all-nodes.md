# Intermittent read errors made all nodes quarantine intact data

Found by a model that wrote none of the code, testing [the recovery from unreadable files](unreadable-file-ends-node-at-each-start.md), which caused it.

**Symptom.** 5% of the disks' reads failed at random for a minute while the nodes started. All three quarantined their data, and the cluster did not serve again.

**Cause.** Each attempt read a whole log segment and counted an error at any offset, so it nearly always failed. The probes of the disk read 4 KiB each, and nearly always passed.

**Fix.** A read error in a file other than a table ends the node with its data unchanged, as it did before. The retry of a table had the same flaw, so a table counts as damaged only if
the same page of 4 KiB fails in all ten attempts.

**Tests.** `TestRandomReadErrorsAreNoCorruption` fails without the fix.

**Cost.** A bad sector in such a file kept its node down, until [a later fix](unreadable-file-ends-node-at-each-start.md) made the quarantine depend on the other nodes.
