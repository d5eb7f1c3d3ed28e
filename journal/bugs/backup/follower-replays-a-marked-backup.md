# A follower replayed a marked backup before it failed

**Found by** a model that wrote none of the code, testing [the mark of a mixed history](restore-combines-both-sides-of-an-abandonment.md).

**Symptom.** A follower that restarted after the mark wrote the segments of both histories, and only then exited with 1. `promote --skip-backup` opened the
standby with a total of 270 instead of 300. `backup verify` called the location restorable.

**Cause.** The mark was read before the loading of a snapshot, which a continued restore skips, and by a follower that had caught up.

**Fix.** Every start of a restore reads the mark, and a follower reads it again before each round. `backup verify` fails on it, after it has read every byte.

**Test.** `TestBackupThatHasPassedAnAbandonmentEndsAtItsNextStart` now covers a restarted and a running follower, a continued restore and the verification,
and then restores the standby to the consistent time. Each of those failed before.

**Cost.** A follower makes one more request to the location per round. The progress row does not name its snapshot, so an interrupted restore
of a marked location needs `--until` even if its snapshot follows the abandonment.
