# Scans in transactions stayed collapsed after a pause

**Found by** a model that fixed the [same collapse outside transactions](scans-stay-collapsed-after-a-pause.md).

**Symptom.** After a pause of 3 s, transactions that scan 700 rows took seconds until the load ended, and so did the transfers beside them.

**Cause.** These scans had no [slots](../../transactions/backlogs-that-outlast-their-cause.md#scans). Their whole backlog reached the leaseholders, where it does not yield to commits, and its calls were sent again while they waited.

**Fix.** The first scan of a transaction without locks waits for a slot, and leaves the admission window meanwhile. It has a queue apart from the scans that may yield to commits.
A lock holder does not wait, because others may wait for it. Nor does a later scan, because a refusal would discard the earlier ones.

**Measured.** Three nodes and their clients ran on 5 cores of a busy 32-core machine, with 1,000 transfers/s. Each transaction scanned one of 300 spans, and all nodes paused for 3 s.
Medians are those of the requests that started 15 to 17 s after the pause. Each line is one run, and the builds alternated.

| Rows | Transactions/s | Build | Median of scans | Median of transfers | Failed scans, transfers | Resent calls |
|--:|--:|---|--:|--:|--:|--:|
| 700 | 2,500 | Before | 7,548 ms | 1,666 ms | 319, 0 | 119,725 |
| | | With the fix | 65 ms | 14 ms | 0, 0 | 161 |
| 2,000 | 950 | Before | 19,248 ms | 2,926 ms | 0, 1,942 | 1,043 |
| | | With the fix | 7,425 ms | 17 ms | 0, 0 | 110 |

The medians before the pause were 25 to 41 ms. The first rate is about 80% of the 3,100/s that the fix served during its backlog, and the second 85 to 88% of a closed loop's peak.
At 1,300 to 1,800/s of 700 rows, both builds recovered within 5 s in two runs each. A closed loop of 48 workers understates that peak, because each also waits for its commit.

**Cost.** Such a scan can now fail with the retryable `OVERLOADED`, after half of its timeout. A transaction that locks before it scans still has no limit.

**Tests.** `TestExcessScansInTransactionsWaitAtTheirCoordinator` was an expected failure. Three tests beside it cover lock holders, later scans, rollbacks and waits for locks.
