# Scans of 20 rows on a busy account took seconds

**Fixed.** Found by a model that wrote none of the code, testing the limits of load.

**Symptom.** Without a fault, scans of the latest 20 entries of an account with 9,000 new entries per second had a median of 5.5 s.

**Cause.** Twenty locks ended a piece, and the fourth piece made a scan background work. While it waited there, its timestamp aged, so it had more newer rows to pass.

**Fix.** Visited keys, not pieces, make a scan background work, and the leaseholder renews the timestamp of a small fresh scan. [The design](../../transactions/backlogs-that-outlast-their-cause.md) has the options and the costs.

**Tests.** `TestScanThatPassesAFewHundredLocksStaysInTheForeground` and `TestDelayedFreshScanPassesNoNewerRows` failed without it.
