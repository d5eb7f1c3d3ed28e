# `promote` and `restore` reported success for a cluster that lacked their backup

**Found by** a model that wrote none of the code, testing backups.

## Symptom and cause

A repeated `promote` took any earlier promotion for its own, without opening its location. A repeated `restore` compared only rows, and a part only
its own, so it succeeded after `--abandon`. An abandonment after the last round looked like a promotion.

## Fix

`promote` compares the backup's ID and looks for later commits, and otherwise says that it replayed nothing. `restore` compares all rows, the settings
and the rules. An abandonment clears `restored_through`.

## Test

`TestPromotionOfAnOpenClusterComparesItWithTheLocation`, `TestRestoreOfAnAbandonedClusterFailsWithoutTheSettings` and
`TestAbandonmentAfterTheLastRoundIsNoPromotion`.

## Cost

A part that is repeated on an open cluster reads the whole backup.
