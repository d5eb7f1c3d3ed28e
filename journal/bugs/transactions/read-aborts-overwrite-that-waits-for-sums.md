# A read aborted an overwrite that waited for sums

**Found by** a model that wrote none of the code, testing the fix for the overwrite of an own add.

**Symptom.** A transaction added to 1,000 keys, and put them after 1.5 million other adds. Beside a reader, each commit got a conflict after 0.6 s.

**Cause.** The leaseholder announced the wait for the sums as a lock wait. A blocked read aborts a commit after 500 ms of that.

**Fix.** After it has raised a transaction's own adds, the leaseholder reports that the lock wait has ended. It announces a later one again, so wounds still prevent deadlocks.
A read still aborts other commits that wait for sums, because their retries succeed once those are stored.

**Test.** `TestWaitForTheSumsBehindAnOwnAddIsNoLockWait` failed before the fix. The finder's script exits 0.

**Cost.** Reads of the transaction's keys wait for its commit, which took 1.0 to 2.6 s in that script on three busy cores.
