# Gets of 250 busy accounts kept the cluster collapsed after a pause

**Partly fixed.** Found by a model that wrote none of the code, testing the recovery from short faults.

**Symptom.** Three nodes with one core each served 2,200 transfers/s among 200 accounts, and 2,200 gets/s of 250 of those keys. After a pause of 3 s,
the median stayed at 2 to 9 s, and transfers failed too.

**Cause.** A get costs the leaseholders about three times as much in a backlog, and nothing limited the gets in progress, because they leave the admission window while they wait for locks.
The finder suspected the search of all keys at each wake-up, which was 16% of the busiest profile. Repeated reads of versions were 38%.

**Fix.** Excess gets of 33 to 256 keys wait at their coordinator. A woken read resumes at the key that blocked it, and a fresh read looks up each version twice at most, instead of three times.
[The design](../../transactions/backlogs-that-outlast-their-cause.md#gets-of-many-keys) has the measurements, the argument for correctness, the costs and the search for the same mistake.

**The script.** Its load passed 3 of 4 runs, and failed all 3 before. Throughput now returns at once, but in 3 of the 4 runs the backlog of gets lasted about 20 s or more, and thousands were refused.

**Tests.** `TestBacklogOfLargeGetsWaitsAtTheCoordinator` and `TestReadSearchesAllItsKeysOnlyAfterItsLastWait` failed without it.
`TestLargeGetsOfAStalledKeyOrGroupDelayNoOthers` and `TestWokenReadAsksAllOpenWritersAgain` guard against its side effects. No test counts the lookups of versions.
