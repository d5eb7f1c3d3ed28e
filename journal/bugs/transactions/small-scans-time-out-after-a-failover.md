# Scans of 20 rows timed out long after a failover

**Fixed.** Found by a model that wrote none of the code, testing the limits of load.

**Symptom.** After each node had paused for 1 s, scans on 200 busy accounts failed at their timeout until the load ended. Later, transfers got `OVERLOADED` too.

**Cause.** A scan kept its timestamp while it queued at the leaseholder, and then passed every newer entry twice. That queue had no deadline, and its scans kept their admission slots.

**Fix.** The excess waits at the coordinator, without a timestamp or a slot. The leaseholder renews an old timestamp, repeats a fresh scan itself,
and does not read a piece again while a lock still blocks it. [The design](../../transactions/backlogs-that-outlast-their-cause.md) has the options and the costs.

**Tests.** `TestDelayedFreshScanPassesNoNewerRows` and `TestExcessScansOfOneGroupAreRefusedAndDelayNoOtherRequest` failed without it.

**The script.** It passed 5 of 6 runs on 6 shared cores, where 17f167f2 failed or was too slow in all of 3. No scan failed in the sixth, but the p99 was 5.9 s, and earlier 13.9 s.
That run has no counters. Those of a failing run on 4 cores show saturated cores, and almost no scan that was background work or needed a second page.
