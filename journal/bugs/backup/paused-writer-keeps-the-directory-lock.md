# A backup that was paused with a directory's lock could not be replaced

**Found by** a model that wrote none of the code, testing backups on real processes at 17f167f2.

**Symptom and cause.** A stopped process keeps its `flock`, which every write needs. A second process failed after a minute, and the recovery point stood still.

**Fix.** The only step that the lock protects is the rename of a temporary file, so deleting that file fences the holder, also one of v0.1.1. After 2 s, a waiter replaces the lock file with a marked one. Whoever locks that first deletes the other temporary files. The mark keeps this safe if the waiter is killed in between. A live writer that was fenced writes again, with twice the timeout.

**Rejected.** Numbered versions of each object, which v0.1.1 would not see.

**Elsewhere.** `Release` reads the lease and then deletes it, so a pause between the two ended the successor. A holder now creates a missing lease again, if nobody can have taken over since its last renewal.

**Tests.** `TestWriterThatIsPausedWithTheLockIsFenced`, `TestLateReleaseDoesNotEndTheSuccessor`.
