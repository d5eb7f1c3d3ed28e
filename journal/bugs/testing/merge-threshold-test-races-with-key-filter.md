# A test of the merge threshold raced with the key filter

**Found by** a full CI run. `TestRowMergesLeaveTheLastFreeBytes` then failed 48 times in at most 400 runs on busy cores.

**Cause.** The test gives the disk exactly the minimum of free bytes. The threshold also counts buffered rows, and the key filter's background task could commit 133 bytes after the last flush. The product is right.

**Fix.** The test opens its store without that task. Its limits and checks are unchanged. It passed 144 of 144 runs on busy cores, and 8 of 8 under the race detector.

**Failed attempt.** Disabling the task after the store had opened was a data race, and missed the first run.
