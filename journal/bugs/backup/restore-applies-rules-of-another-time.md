# A restore applied expiry rules that the source lacked at its timestamp

**Found by** a model that wrote none of the code, testing backups.

## Symptom and cause

A backup dated each change of the rules at its reading, and took the present rules for those at `--at`. A restore therefore had a rule that was set
later, or one that was removed while the backup was stopped, and that rule deleted the restored rows.

## Fix

Between two readings, a backup has the rules of both with the larger age. The directory records the times of its last two changes, which shows a rule
that was removed and set again, and keeps the rules of `--at` if they are older. A segment with rules waits for a reading after its end. Without one,
the segments continue without rules.

The first design dropped the rules at once when a reading failed. The feed and the readings of a lost region end together, so every promoted standby
would have lacked its rules. The first 2 s after the last reading therefore keep them.

A tester of that fix found two faults in it. A reading waited for one silent node after another, so a paused zone stalled the recovery point for
6 s and dropped the rules; readings are now hedged (`TestConfigurationIsReadBesideSilentNodes`). And rules that v0.1.1 had set were undated for good,
so `--at` never had them; the system group's leaseholder now dates them (`TestUndatedRulesAreDatedByTheSystemGroup`).

## Test

`TestRestoreHasNoRuleThatWasRemovedOrRaisedWhileTheBackupWasStopped`, `TestBackupAtAnEarlierTimestampHasNoLaterRule` and
`TestSegmentsFarFromTheLastReadingHaveNoRule`. An older test expected a rule that was set after `--at`, and now sets it before.

A segment first waited only 0.5 s for its reading, so a slower one let it keep a removed rule (`TestSegmentWaitsForASlowReadingThatRemovesItsRule`).

## Cost

One more reading per segment. A failed reading delays the recovery point by up to 2 s per segment until the rules are dropped. A restore can have fewer rules than the source. A removal
in the last 2 s before the readings fail is not seen.
