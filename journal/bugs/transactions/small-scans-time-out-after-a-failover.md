# Scans of 20 rows timed out long after a failover

**Fixed.** Found by a model that wrote none of the code, testing the limits of load.

**Symptom.** After each node had paused for 1 s, scans on 200 busy accounts failed at their timeout until the load ended. Later, transfers got `OVERLOADED` too.

**Cause.** A scan kept its timestamp while it queued at the leaseholder, and then passed every newer entry twice. That queue had no deadline, and its scans kept their admission slots.

**Fix.** The excess waits at the coordinator, without a timestamp or a slot. The leaseholder renews an old timestamp, repeats a fresh scan itself,
and does not read a piece again while a lock still blocks it. [The design](../../transactions/backlogs-that-outlast-their-cause.md) has the options and the costs.

**Tests.** `TestDelayedFreshScanPassesNoNewerRows` and `TestExcessScansOfOneGroupAreRefusedAndDelayNoOtherRequest` failed without it.
