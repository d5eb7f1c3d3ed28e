# Transfers beside the feed, scans and a continuous backup

## Problem

At 50,000 transfers/s on 9 nodes, the transfers' p99 rose 1.7 times with one feed consumer (target 1.2), 1.9 times with four full scans and 2.5 to 12 times with `--mixed`
(target 1.5), and 2.5 to 3.2 times with a continuous backup (target 1.25).

## What the profiles showed

Nine nodes at 20,000/s, 6 s of each, one run. Times on that busy machine meant little, but counts and shares did.

| | Plain | `--feed` | `--mixed` | `--scans 4` |
|---|--:|--:|--:|--:|
| Allocated by the generator, MB | 57 | 254 | 429 | 377 |
| Seconds between its garbage collections, each of 6 to 10 ms | 7 | 2.4 | 2 | 3 |
| Allocated by all nodes, MB | 531 | 1,417 | 1,408 | 1,427 |

- **The generator measured its own collections.** At 50,000/s they took about 1% of the time, which is the p99. A ledger runs its consumers and reports in other processes than its payments.
- **A read of the feed took 53 µs per transfer,** 60% of it in seeks. With 20,000 ranges, the rows of a node's six groups alternate every few rows of a period, and each change of group cost a seek,
  a binary search and an allocation. Each read also copied its group's 1,100 spans, which was 508 of the nodes' 1,417 MB.
- **The backup's benchmark ran the generator and the backup on the event loops' cores,** unlike `bench --local`. The backup compressed 8 MB in one call.

## Changes

| Change | Its own gain |
|---|---|
| A read steps over up to 24 rows of other spans before it seeks, follows the spans with a cursor, shares the group's spans, and yields its core | 53 to 25 µs per transfer, and 1,417 to 870 MB of garbage in the nodes |
| The generator adds heap for each bulk reader, so they do not multiply its collections | In the slowest 1% of `--mixed`, its stage fell from 2.8 and 4.6 ms to under 0.5. This changes the measurement, and not the product |
| The backup compresses 128 KiB at a time, as the events arrive | Not measured alone |
| The backup's benchmark leaves the loops' cores | Not measured alone |

Transfer p99 in ms, in three alternating runs of 6 s on a quiet machine, memory-backed. In the first round, the host took 1 to 2 cores from 9b1c27ac and up to 1 from 14d13233.

| | Plain | `--feed` | `--mixed` | `--scans 4` |
|---|---|---|---|---|
| Before, 9b1c27ac | 18.6, 6.9, 5.7 | 22.7, 11.0, 8.8 | 84.3, 15.2, 17.2 | 22.5, 9.7, 7.0 |
| After, 14d13233 | 9.4, 6.4, 6.8 | 11.1, 6.7, 9.0 | 14.3, 13.1, 8.6 | 6.8, 6.3, 6.8 |
| Its ratio to the plain run of the same round | | 1.18, 1.05, **1.32** | **1.52**, **2.05**, 1.26 | 0.72, 0.98, 1.00 |

Runs this short favor the later figures. With the larger heap, the generator probably had no collection beside a bulk reader, and one in the plain run.

## Not built

- **Ending a fresh read at a period's boundary.** Polls 50 ms apart visit each row about 1.7 times, and not the 2.3 that was assumed, because the current period is only partly filled. So it would save about 10 µs.
  But all groups would then release a period of 3 MB at the same instant, and the phases of the polls exist to avoid that burst.
- **The background mark for the backup.** It has no effect on a feed, which is maintenance work so that it keeps up. The snapshots already have it.
- **A connection of its own for the Go client's feed.** The guess was that it delays commits on the same socket. They use the direct stream, which is another socket.

## What stands in the way

With `--mixed`, the slowest 1% now spends 2 to 6.5 ms in the leaders' queues and batches, against 0.5 in the plain run, and the p999 is 17 to 36 ms. That fits the nodes' own collections, each of about 10 ms,
but no trace has confirmed it. Their garbage has no large source left: a row of a large get costs about 550 bytes over eight allocation sites, none above 8% of the total.
Removing it needs pooled requests, results and responses for reads, as commits have.

## A consumer that is 5 minutes behind

At 50,000/s that needs over 100 GB of disk, so it ran once at 5,000/s, on 3 nodes that shared four busy cores with the generator. It caught up in 27 s, at 65,800 transfers/s, and no transfer failed.
Each node's memory rose from 1.6 to 2.9 GB, on the two that did not merge the feed too, and then stayed there. That is probably the block cache. Reading the pages was 54% of the nodes' CPU time.
