# Feeds that caught up stopped commits, and did not advance

**Found by** a model that wrote none of the code, testing the limits of load and faults.

## Symptom

48 consumers read 60,000 transactions from 120 groups on three cores. In 30 s they got no row, and one writer committed 29
times, with a gap of 12.6 s.

## Cause

A leaseholder started a goroutine for each read and each resent copy, so thousands ran at once. Their time was not
charged to any share. After 5 s, one late read failed its feed, which started again at the same position.

## Fix

- A loop runs two jobs of a class at a time. Further requests wait in its queue, which drops resent copies. The searches
  of deletions have the same limit, in their own class, so feeds do not delay expiry.
- A read is charged by its passed rows and its bytes. Its duration would include waits for the disk and for a core.
- A feed has [few reads in progress](feeds-over-large-values-exhaust-memory.md), and a read passes rows in proportion to
  the size of its page. With a fixed limit, the first rows arrived after 15 to 20 s.
- A read of a healthy leaseholder times out after 20 s. One of an unavailable group still fails after 1.5 s.

The same run then delivered 1.29 million rows beside 1,744 commits, with a longest gap of 50 ms.

## Cost and limits

Beside commits, the feeds together get a bounded share of a core per loop. A read still passes the rows of its node's
other groups, so its cost grows with the groups per node. The queued reads of a closed feed still run.

One feed showed no cost in three alternating runs of `parakv bench --rate 5000 --duration 20s --feed --feed-delay 10s`.
Three nodes with the default groups and the load generator shared three cores of a busy machine.

| Build | Catch-up, transfers/s | Lag p50, ms | Lag p99, ms | Commit p99, ms |
|---|---|---|---|---|
| Before | 42,780, 38,343, 34,939 | 80, 75, 74 | 178, 155, 159 | 45, 44, 55 |
| After | 47,664, 42,935, 49,745 | 76, 79, 75 | 151, 163, 676 | 30, 41, 274 |

The high p99 of the last run is not explained. At 10,000 transfers/s, those cores were overloaded: transfers timed out in
3 of 6 runs before the fix, and in 2 of 6 after it. No run measured a feed on a large cluster or at 50,000 transfers/s.

## Test

`TestReadsOfManyFeedsWaitInAQueueAndNoFeedFails` runs 16 reads at once without the limit.
