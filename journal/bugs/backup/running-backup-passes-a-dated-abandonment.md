# The upgrade did not end a running backup that had passed an abandonment

**Found by** a model that wrote none of the code, testing [the dating of abandonments](abandonment-beside-v0.1.1-ends-no-feed.md).

**Symptom.** An abandonment on v0.1.1 lost a transfer that the backup had. The backup ran through the rolling upgrade, continued with the new command,
and restored a total of 270 instead of 300.

**Cause.** The first upgraded node stores the present as the time of the abandonment. The leaseholders that still run v0.1.1 ignore it, so a running feed
passes that time before any of them checks it. The first fix was tested with a stopped backup.

**Fix.** At its start, the backup command compares its oldest snapshot with the time of the abandonment, and ends the backup if that snapshot is earlier.
A follower then reports the end. The documented upgrade restarts this command last.

Not built: a second dating at the finalization would also end running consumers. Every leaseholder would have to stall first, which needs a further stored
value, and the backups that the operator had just replaced would end again.

**Test.** `TestBackupThatHasPassedAnAbandonmentEndsAtItsNextStart` fails without the check. On processes, the new command exits with 1 and the advice to replace the backup.

**Limits.** The segments that the location already has still restore the total of 270, because v0.1.1 stored no time at which to stop.
Nothing ends a consumer that keeps up during the upgrade, or a backup whose earlier command has pruned every snapshot from before the upgrade.
The [guide](../../../docs/guide/upgrades.md#rolling-upgrade) names the log line that tells the operator to replace them.
