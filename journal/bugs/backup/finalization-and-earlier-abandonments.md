# The finalization ended feeds too late, or not at all

**Found by** a model that wrote none of the code, as two leads from reading [the second dating of an abandonment](running-backup-passes-a-dated-abandonment.md).

| Symptom | Cause | Test |
|---|---|---|
| A snapshot or feed that began after `upgrade finalize` had returned failed with `HISTORY_EXPIRED` | The finalization only removed the date, and a later change stored the new one | `TestSnapshotDirectlyAfterTheFinalizationStaysValid` |
| A feed that had passed an abandonment of v0.1.2 on nodes of v0.1.1 kept running | Only records without a time were dated again | `TestFinalizationEndsTheRunningFeedsAfterAnAbandonmentThatMayHaveBeenBesideV011` |

**First fix.** The change that activates version 2 advanced the [node ID offset](abandonment-time-precedes-lost-commits.md) instead of asking for a date. A model that wrote none of the code
showed that this was a regression: a consumer whose position is a converted time has no node bits, and kept a lost transfer.

**Fix.** If an earlier release has recorded the latest abandonment, that change makes all abandonments undated. The state is `FINALIZING` until the new date, which also advances the offset.
The first date is kept for the marks of backups. `TestFinalizationEndsAPositionThatIsATime` failed without it, and the finder's script passes.
`TestFinalizationEndsNoFeedAfterAnAbandonmentOfThisRelease` covers the other case.

**Cost.** The directory does not say which releases ran beside v0.1.2. So the finalization ends the feeds and snapshots after every abandonment that v0.1.2 or v0.2.0 recorded at version 1.

**A regression of that fix.** A model that wrote none of the code finalized while only nodes outside the system group had the new build. v0.2.0 did not know that a date was due, only the group's replicas
proposed one, and feeds stalled. Every node now does. `TestNodeOutsideTheSystemGroupDatesAnAbandonmentAfterTheFinalization` failed without that.

## A needless mark

A model that wrote none of the code then finalized through a drained node of the new build, beside leaseholders of v0.2.0. Those do not stop their feeds for the new date, so a backup passed it by 9 ms
and was marked as mixed.

**Fix.** A finalization that would ask for a date is refused while a node runs v0.2.0, before any marker changes. The mark also [ignores that date](finalization-hides-a-passed-abandonment.md), which covers a
finalization through a node of v0.2.1. That alone would not do, because the backup command may get its response from a node of v0.2.0.

**Tests.** `TestFinalizationThatEndsPositionsIsRefusedBesideV020` and `TestBackupThatPassesOnlyTheDateOfAFinalizationIsNotMarked` each failed without their part. The latter was the expected failure, and its response
now has the new field. In the finder's script, the command is refused. After the rolling restart it succeeds, and the promoted standby equals the model of 4,853 transfers.

**Cost.** Such a cluster must finish its rolling restart before it finalizes.
