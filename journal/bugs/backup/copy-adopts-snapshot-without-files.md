# A backup adopted a snapshot without its files, and pruned the intact one

**Found by** a model that wrote none of the code, testing backups.

## Symptom and cause

In a copied location, a snapshot's own manifest was complete although files were missing. The next run trusted it, and pruning trusted the location's
manifest. A resumed single backup trusted its finished parts in the same way.

## Fix

A run verifies a snapshot before it adopts it, and replaces a damaged one. Pruning verifies the snapshot that becomes the first. A restore starts from
an earlier snapshot if the last is damaged. A part checks that the files of the finished parts exist.

## Test

`TestSnapshotOfACopyIsReplacedIfItLacksFiles`, `TestDamagedSnapshotNeitherReplacesNorHidesAnIntactOne` and
`TestCopyThatLacksAFileOfAFinishedPartIsNotCompleted`.

## Cost

Each snapshot is read once from the location.
