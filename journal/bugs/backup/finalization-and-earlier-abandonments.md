# The finalization ended feeds too late, or not at all

**Found by** a model that wrote none of the code, as two leads from reading [the second dating of an abandonment](running-backup-passes-a-dated-abandonment.md).

| Symptom | Cause | Test |
|---|---|---|
| A snapshot or feed that began after `upgrade finalize` had returned failed with `HISTORY_EXPIRED` | The finalization only removed the date, and a later change stored the new one | `TestSnapshotDirectlyAfterTheFinalizationStaysValid` |
| A feed that had passed an abandonment of v0.1.2 on nodes of v0.1.1 kept running | Only records without a time were dated again | `TestFinalizationEndsTheRunningFeedsAfterAnAbandonmentThatMayHaveBeenBesideV011` |

**Fix.** If an earlier release has recorded the latest abandonment, the change that activates version 2 also advances the [node ID offset](abandonment-time-precedes-lost-commits.md).
That is one step, and needs no date. A cluster with too many node IDs for an offset still dates again, and its state is `FINALIZING` until then.
`TestFinalizationEndsNoFeedAfterAnAbandonmentOfThisRelease` covers the other case.

**Cost.** The directory does not say which releases ran beside v0.1.2. So the finalization ends the feeds and snapshots after every abandonment that v0.1.2 or v0.2.0 recorded at version 1.
