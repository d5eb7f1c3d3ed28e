# A standby could not continue after a power loss of the backup's machine

**Found by** a model that wrote none of the code, testing backups.

## Symptom and cause

A follower had replayed a manifest that was renamed but not yet durable. The next run of the backup gave the lost segment numbers to other intervals,
and the follower refused the number in its progress row for good.

## Fix

If the stored segment fails, the replay finds the one that continues its position by timestamp. A round that reaches the recovery point takes the
manifest's configuration, because a change may be in a skipped segment.

## Test

`TestStandbyContinuesAfterTheLocationHasLostItsLastManifests`.
