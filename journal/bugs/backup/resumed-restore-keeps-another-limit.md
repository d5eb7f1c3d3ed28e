# A restore or promotion opened at the limit of an earlier command

**Found by** a model that wrote none of the code, testing backups.

## Symptom and cause

The progress row did not say which command had set its limit, and every later command kept it. A failed `promote --skip-backup` capped the next
promotion, and `restore --follow` opened the cluster of an interrupted restore. `--skip-settings` also outlived its command.

## Fix

The row names the command, and `selectLimit` keeps, raises or refuses the limit. `--skip-backup` sets no limit before the round is whole. Each command
compares the final position with its request, if possible before it opens the cluster.

The random sequences then showed that of two commands that began together with different snapshots, one failed. It now joins the other
(`TestCommandJoinsAnotherThatChoseAnEarlierSnapshotMeanwhile`).

## Test

`TestFailedPromotionWithoutTheBackupLeavesNoLimit`, `TestRepeatedCommandRaisesTheLimitOfAnInterruptedOne` and
`TestOnlyTheSameKindOfCommandOpensAnInterruptedRestore`.

## Cost

v0.1.1 cannot continue the replay of a `restore` without `--follow` that a later release began.
