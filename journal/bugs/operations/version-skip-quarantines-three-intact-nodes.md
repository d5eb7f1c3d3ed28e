# A skipped directory version made three intact nodes quarantine their stores

**Found by** a model that wrote none of the code, trying to break [the fix for a lost directory change](../placement/lost-directory-change-freezes-cluster-after-abandonment.md).
The second part of that fix caused it, and no release had it.

## Symptom

An abandonment lost directory changes that had removed and recreated groups on three other nodes. Those nodes returned, and at their next clean
restart all three quarantined their stores, which held the only copies of their ranges.

## Cause

The first change after an abandonment skipped 2^24 versions, so the outdated directory replaced every cache. By the finder's reading of the code, it listed
destroyed replicas again, and the replay of their old log records then found no checkpoint.

## Fix

The skip is reverted. A cache could instead refuse a directory with an earlier generation of some group. That was not tried, because it misses lost moves
of replicas, and the directory does not record where its history branched.

## Tests

`TestOutdatedDirectoryDoesNotUndoALostHandoverInACache` fails with the skip. The finder's script exits with 0.

## Cost

A lost change could again replace a later one, and a full change could still cause the same quarantine, until
[the history stopped branching](../placement/directory-history-branches-at-abandonment.md).
