# Why a long run has four times the p99 of a short one

## Problem

Nine nodes at 50,000 transfers/s had a p99 of 9 ms over 15 s, and of 36 to 45 ms over 3 minutes. The target is 6.5 ms. Nobody had measured the difference.

## Method

A throwaway patch kept the trace's stages for each second, and a script sampled `/sys/block/vda/stat`, `/proc/stat` and `/proc/vmstat` beside it. All runs are
`parakv bench --local --rate 50000` on Firecracker guests with 32 AMD EPYC cores, without the final ledger check. Each row is one run.

## The cause is the disk's slow phases

| Variant | Stolen cores | p99, ms | p99 of single seconds, ms | MiB/s written |
|---|--:|--:|---|--:|
| Memory-backed, 70 s | 0 | 7.3 | 5 to 15, without a trend | 0 |
| Disk, no merges, 70 s | 0 | 8.8 | 6 to 17, without a trend | 356 to 382 |
| Disk, removed tables are never freed, 80 s | 0 | 24.3 | 6 to 17, but **13 to 135 from second 38 to 70** | 420 to 462 |
| Disk, each new table leaves the page cache, 60 s | 0 | 12.5 | 6 to 30 | 410 to 455 |
| Disk, unchanged, 130 s | 0 to 4 | 406 | 7 to 17 in quiet fast phases, and up to 897 from second 51 to 68 | 406 to 477 |

- **Nothing in the software grows with time.** The memory-backed run has the same flushes, merges, checkpoints, outcome tables and checker, and is flat. The forced collection after 2 minutes raised single seconds to 15 or 17 ms.
- **The disk has phases of 15 to 30 s in which it takes about 420 MiB/s at most.** The first began after 38 to 84 s, so a short run never meets one. A write then takes 0.5 to 1.3 ms at the device instead of 0.17,
  the p50 doubles, and the syncs are most of the p99. The host's write-back of the disk's backing file would explain it, which a guest cannot verify.
- **Merges take the load from 370 to 460 MiB/s,** across that limit. On a busy host the limit was below 370.
- **Discards may cause the longest stalls.** In slow phases their mean was 3 to 7 ms, and stalls of 0.4 to 1 s appeared only in runs that freed tables. Those runs also had busy hosts, so this is not proven.
- A fresh guest had 3 GB of free memory throughout its first long run, and stalls of 0.3 to 1 s in all processes. It seems to get its memory on demand, so a warm-up must use as much as the run's page cache.

## Merges yield to a congested disk

`storage/congestion` compares the mean duration of the log's syncs with its usual value. While it stays far above, merges and truncations nearly stop. They then run at twice their rate until they
have made up for it, and never fall more than 40 s behind. So no work is saved, and a disk that is always too slow gains nothing.

| Version | Result |
|---|---|
| Each sync weighted by its duration, and one slow interval of 50 ms suffices. Deferred work is made up only by the growth of the debt | **Failed**, in two runs with about 1 stolen core. Single pauses held the share at 0.14 to 0.46 on a fast disk, which used up the deferral. The slow phase then met merges at their highest rate, with 452 to 499 MiB/s |
| The plain mean, three slow intervals in a row, and an explicit catch-up | Kept. Its figures are in [the benchmarks](benchmarks-up-to-v0.1.0.md#the-main-job) |

## Background work yields its core

The memory-backed p99 spends 3.4 ms in the generator and the client, whose threads the kernel queues behind the nodes' background work. Sorts, table writes and parity now call `sched_yield` every 100 µs. After a
long wait they work for as long, so a saturated core does not starve them.

With it, a scheduler trace of 2.5 s still had 34 waits of the generator behind a node's thread, of 2 ms on average. Short runs had a p99 of 8.7 and 9.1 ms on disk, of which the generator and the client took 1.0 and 2.1,
against 2.8 without it on another host. Sixty nodes had 29 and 34 ms over 8 s, and the memory-backed peak of 9 nodes was 133,000/s twice.

## Both together

Three alternating pairs of 130 s had a p99 of 14.7, 15.5 and 15.9 ms, against 22.3 (on a busy host), 45.7 and 23.0 for cead745a. Both wrote 60 GiB, with a write amplification of 1.71 to 1.72
against 1.73 to 1.76, so hardly any merging moved past the end. The median second had a p99 of 8.7 to 10.2 ms against 9.5 to 10.9, so the gain is in the slow phases.

**Neither change's own gain was measured.** The pairs include all other work since cead745a, and a typo in the script left the yield on in the runs that were to go without it.
The syncs remain 8 to 9 ms of the p99. The catch-up at twice the rate may add to that in fast phases; a lower factor was not tried.

## Not kept

| Attempt or option | Reason |
|---|---|
| A time slice of 100 µs for the generator's threads | Memory-backed, 5.9 and 6.5 ms against 7.5 and a noisy 12.6. On disk, 9.3 against 8.7 and 9.1. It would help no user |
| A loop yields its dedicated core to the kernel | A wrong guess. The trace had 19 waits of kernel workers behind a node's thread, and a sync's submission can queue the disk's dispatch on the loop's core. But with 3 nodes on 4 cores, 2 of 4,104 such dispatches waited over 0.7 ms, and 1 of 3,489 with the yield |
| Larger write buffers, or more runs before a merge | They move merges past the end of a run of 3 minutes, and save none |
| Compress the log's batches while the disk is congested | Not built. It would save about 45 MiB/s, and a segment would need an offset apart from its positions. [Compressing smaller entries](../storage/own-compression-paths.md#entries-from-512-bytes) later did that without a new format |
| Flushes that yield too | Not built. A slow phase lasts for four write buffers |
