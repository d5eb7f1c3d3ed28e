# A read aborted stalled transfers one at a time

**Found by** a model that wrote none of the code, testing transactions on real processes.

**Symptom.** An open transaction held the fee account beside 500 transfers/s. Reads of the transfers' other keys waited until it ended, or failed after 10 s.

**Cause.** A read [aborts the staged transfers that block it](read-waits-for-an-open-writer-through-a-staged-transfer.md), but it reported only its current blocker.
Each abort takes a round of consensus, so blockers arrived faster than they left.

**Fix.** Every 100 ms, a blocked read reports all locks on its keys or spans that are over 500 ms old. The first read in a key's queue does that for the whole queue.

**First attempt.** A scan reported only the locks of the blocked range. Each window of 512 ranges then waited for 100 ms again, 1.6 s in all for 4,000 ranges. It now reports those of the whole group.

**Tests.** `TestReadPassesAStreamOfStalledCommits` failed before the fix, and `TestScanOfManyRangesWaitsForStalledCommitsOnlyOnce` with the first attempt. The finder's script exits 0.

**Cost.** A stalled transfer can be aborted although it began after the read. A scan also aborted those [outside its span](blocked-scan-aborts-commits-outside-its-span.md).
