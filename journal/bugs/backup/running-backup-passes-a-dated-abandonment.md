# The upgrade did not end a running backup that had passed an abandonment

**Found by** a model that wrote none of the code, testing [the dating of abandonments](abandonment-beside-v0.1.1-ends-no-feed.md).

**Symptom.** An abandonment on v0.1.1 lost a transfer that the backup had. The backup ran through the rolling upgrade, continued with the new command,
and restored a total of 270 instead of 300.

**Cause.** The first upgraded node stores the present as the time of the abandonment. The leaseholders that still run v0.1.1 ignore it, so a running feed
passes that time before any of them checks it. The first fix was tested with a stopped backup.

**Fix.** At its start, the backup command compares its oldest snapshot with the time of the abandonment, and ends the backup if that snapshot is earlier.
A follower then reports the end. The documented upgrade restarts this command last.

That leaves a consumer that keeps up, and a backup that has pruned its earlier snapshots. So the finalization also makes such records undated again, which stops the feeds.
The new time is taken only after every responding node has that directory, so no feed has passed it. It uses the same stored values.

**Tests.** `TestBackupThatHasPassedAnAbandonmentEndsAtItsNextStart` and `TestFinalizationEndsTheRunningFeedsAfterAnAbandonmentThatAnEarlierReleaseRecorded` each fail without
their part. On processes, the new command exits with 1 and the advice to replace the backup. A `parakv changes` that ran through the abandonment and the upgrade ends at the finalization.

**Cost.** In such a cluster, the finalization also ends the feeds, backups, standbys and snapshots that began after the upgrade.

**Limits.** Until the finalization, a consumer that keeps up continues as on v0.1.1. The segments that the location already has still restore the total of 270,
because v0.1.1 stored no time at which to stop.
