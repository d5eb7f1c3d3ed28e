# Scans of 20 rows timed out long after a failover

**Partly fixed.** Found by a model that wrote none of the code, testing the limits of load.

**Symptom.** After each node had paused for 1 s, scans on 200 busy accounts failed at their timeout until the load ended. Later, transfers got `OVERLOADED` too.

**Cause.** A scan kept its timestamp while it queued at the leaseholder, and then passed every newer entry twice. That queue had no deadline, and its scans kept their admission slots.

**Fix.** The excess waits at the coordinator, without a timestamp or a slot. The leaseholder renews an old timestamp, repeats a fresh scan itself,
and does not read a piece again while a lock still blocks it. [The design](../../transactions/backlogs-that-outlast-their-cause.md) has the options and the costs.

**Tests.** `TestDelayedFreshScanPassesNoNewerRows` and `TestExcessScansOfOneGroupAreRefusedAndDelayNoOtherRequest` failed without it.

**The script.** It passed 5 of 6 runs on 6 shared cores, where 17f167f2 failed or was too slow in all of 3. No scan failed in the sixth, but the p99 was 5.9 s, and earlier 13.9 s.
That run has no counters. Those of a failing run on 4 cores show saturated cores, and almost no scan that was background work or needed a second page.

## A second cause

The script still failed in 2 of 4 runs at b943da1c. A build that logged each slow scan showed a path from a short delay to a long one.

**Cause.** A scan's 500 ms for passing keys without a row include its waits for locks and for the loop. After such a wait, one piece of newer keys ended the page early. The token needs a snapshot, so the coordinator
read the page again at a timestamp that cannot be renewed. That scan passed every later entry of the account, ended early again, or became background work.

**Fix.** A small fresh scan ends early only once it has visited 1,024 keys in one pass. No message changes.

**Test.** `TestSmallFreshScanFillsItsPageAfterALongLockWait` failed without it.

The *heavy* load is that of the script with 15,000 transfers/s and 4,000 scans/s, on 8 cores per cluster. The builds ran at the same time and rotated over the cores. The machine had 32 cores and a load average
above 50, so only the counts are reliable. Each cell has three runs.

| Build | Pages repeated as a snapshot | Longest time at a leaseholder | Pieces per scan | Failed scans |
|---|---|---|---|---|
| Before | 512; 34; 107 | 3.7; 7.5; 3.4 s | 2.8; 3.4; 3.0 | 202; 44,417; 43,572 |
| **With the fix** | 0; 0; 1 | 3.3; 1.8; 4.4 s | 2.7; 2.3; 2.5 | 30; 0; 27,536 |
| Also with the pieces of started scans ahead of the queue (4f9f17a9) | 0; 0; 0 | 2.1; 1.3; 2.2 s | 3.1; 2.4; 3.5 | 4,194; 2; 74,757 |

The last was removed. It moved the wait to the coordinator, and no client saw a gain. In two further runs on the same saturated cores, all three builds collapsed alike, and none repeated a page.

## What remains

The fix does not make the original script pass on busy cores. No run had idle ones. At a load average near 55, b943da1c passed 2 of 2 runs and the script's load passed once with the fix. Near 115, b943da1c failed 3 of 4 runs,
and the fix failed 3 of 3. A fourth was too slow to count. In between, b943da1c failed 1 of 4, and the build of the table's last row 0 of 3.

A piece takes about 70 to 100 µs, so 3,700 scans/s use 70% of a loop. A scan needs 1.9 pieces while commits take 10 ms, and 3 to 6 while they are slow: it passes the keys that are written during its wait for a lock,
at most 64 locked ones per piece. So the capacity falls when the cores are short, and a backlog drains slowly. That is a [known issue](../../../docs/known-issues.md#small-scans-of-busy-accounts-recover-slowly-on-saturated-cores).

Not built: after a wait, resume at the first key that had a row or a lock when the timestamp was chosen. That costs a further piece in the common case, and its safety needs a proof.
