# A wide scan was slow without a fault

**Found by** seeds 50000199, 50000657 and 50001638 of fcc3ead4. In the first two, the final audit outlasted a history retention of 431 and 222 ms. In the third, a page took 1.08 s.

**A wrong guess** was that one cause explained all three. The traces showed three:

| Cause | Evidence | Fix | Test that failed before |
|---|---|---|---|
| Each range of a window requested its share of a page, up to the whole bulk lane, whatever its size. So the ranges were read one after another | Results of about 2 KB for a credit of 16,000 bytes, one per round trip | A window starts its calls as the lane has room, and each requests twice the size of the latest ranges | `TestScanReadsSmallRangesInParallelIfItsWindowExceedsTheLane`: 359 round trips for 280 ranges, now 30 |
| A scan kept its admission slot while it yielded. Requests queued behind it, and a queue makes bulk work yield more | The page began 870 ms after its arrival, on a loop with three slots | A read frees its slot when it enters the lane, as it does when it waits | `TestCommitDoesNotWaitForTheAdmissionSlotsOfLargeScans` |
| Each wait and each repeated read gave the page another third of its remaining time | With the first two fixes, the third seed took 1.13 s: 0.45 s in the queue, a fresh read, and a read at a snapshot | A page also ends after 60% of its timeout | `TestPageThatStartsLateEndsLongBeforeItsTimeout`: 81% of the timeout before |

With production's piece size, an idle lane holds a whole window, so the first cause needs commits or a backlog there.

**What failed.** Dividing the lane equally among the ranges of a window took 316 round trips. After empty ranges, all 256 limits were below one row, and each
truncated range continued alone. So a call requests at least a sixteenth of the lane.

**Rejected.** An idle lane that does not shrink with the piece size would pass the first two seeds, but the simulation would then rarely fill the lane.
