# A node that had missed a history hold collected the history

Found by a model that wrote none of the code, testing the operator's tools.

**Symptom.** A node was paused when a backup began. Once its leases had returned, the backup failed for good with "history expired".

**Cause.** A round of garbage collection took its horizon from the cached directory, which lacked the hold.

**Fix.** `RefreshDirectory` reads the directory from the system group's leaseholder, as a fresh read. A round notes the time, refreshes, and only then computes the horizon for that time.

The first version answered through the log. With short retentions, the nodes' rounds then kept the system group from ever being idle, and five simulation seeds did not converge.

**Test.** `TestNodeThatMissedAHistoryHoldKeepsTheHistory` failed before. The finder's script passes.

**Cost.** No round starts while a node cannot reach the system group, so garbage stays longer in such an outage.
