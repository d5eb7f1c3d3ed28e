# Data larger than memory

## Problem

The store had been measured up to 3 GiB, all of it in the page cache. A read that missed the caches blocked its event loop,
and a node's garbage collector was the main source of loop stalls, with a quarter of the allocations from the store.

## Cold reads

Pebble has no read that fails on a cache miss. A file system that refuses to block cannot tell a loop from a compaction,
and Pebble shares one block read among its waiters. Sending every Pebble lookup to the background would add a hop to about
2% of the main job's reads for nothing. So the store keeps a moving mean of the time that lookups wait for blocks, and
preloads while it is above 50 µs.

The preload happens before the leaseholder sees the request, which then looks like a delayed message. No protocol state
waits for it, and the simulation forces it in 15% of its seeds. The rows travel with the request, so the loop does not
repeat the lookup. Applying an entry is not preloaded: it reads only the base of an add that the leader could not predict.

With 16 GB per node, 3.7 GB of memory and a cache too small for a key filter, at 5,000 transfers/s offered, alternately:

| Preloads | Committed/s | Failed | p50, ms | p99, ms | Cores of three nodes |
|---|---|---|---|---|---|
| On | 4,970, 4,960 | 0, 0 | 15, 24 | 89, 132 | 11.2, 11.3 |
| Off | 3,400, 3,260 | 24,840, 28,801 | 324, 375 | the 5 s timeout | 5.6, 5.3 |

A store that fits in memory pays one atomic load per request. A descheduled thread still switches preloads on now and then,
for 0.3% of the transfers at 1.3 GB. The peak in the table's configuration is 6,900/s, against 18,400/s with a key filter,
so the filter matters more than the preloads. Making absent reads cheap without it is open.

## Work on the loops

`BenchmarkLedgerNode`, old and new at the same time on a loaded machine, one run each, per transfer:

| Change | Before | After |
|---|---|---|
| Recycle arena chunks, sorted runs and index tables | 8,961 bytes allocated, 55 µs on the loops | 2,011 bytes, 52 µs |
| A flush fills free slots of the version cache | 42 µs on the loops, 79 µs of CPU | 31 µs, 75 µs |
| The same with uniform accounts | 44 µs, 77 µs | 33 µs, 73 µs |

The first pool kept 16 slices of every size class and held 197 MB; it now keeps two of the large ones. These changes were
not measured by themselves: a checkpoint copies its receipts in one piece, where 51 checkpoints in 30 s had taken over 1 ms;
a buffered row that is newer than all flushed ones ends a lookup; stale iterators close in the background; and tables have at
most 32 MiB, so that a filter that misses the cache is 300 KB instead of 1.2 MB.

A profile at 10,000 transfers/s showed the range statistics at 6% of a node's CPU and 17% of its allocations, because
Pebble decodes a table's properties for each estimate. An update now measures at most 128 known ranges.

## Three long runs

Each offered half of its peak for 30 minutes with a 2-minute retention, on three machines. They differ in more than one
thing, so they do not isolate the effect of pacing compactions by their demand.

| Cores per machine | Cache | Compactions | Offered/s | Result |
|---|---|---|---|---|
| 4 | 128 MiB | 64 MiB/s | 10,000 | Saturated from about 3 GB on, and committed 79% |
| 4 | 512 MiB | 64 MiB/s | 10,000 | 42,290 transfers failed. Median window p99 198 ms, 21 windows above twice that |
| 8 | 512 MiB | By demand | 13,200 | None failed. Median 67 ms, 13 windows above twice that |

The default cache is too small for 10 GB on four cores. Without cgo, the block cache is on Go's heap, so each block that is
read is garbage later, and the heap goal doubles the caches: 512 MiB of cache gave 3 GiB resident.

## Chains in level 0

A rebuilt node of 15 GB was slow, and after a restart it never finished opening. Its level 0 had 100 sublevels, at which a
flush waits for compactions, but none ran. Pebble scores level 0 by the tables that overlap one key. A snapshot streams keys
in order, and outcomes are written in time order, so each table overlaps only its neighbors: the depth stays small while
every table adds a sublevel. The simulation found the same stall through the outcomes. The first large-data figures missed
it, because they were taken before the rebuild.

The store now compacts a chain itself once it is 16 sublevels high. The stuck store could not be saved that way: its chain
was over 9 GB, all in one compaction, and filled the disk. With the fix from the start, the rebuild took 125 s instead of
143 s, and the store never exceeded its final size by more than 1%.
