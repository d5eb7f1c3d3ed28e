# The store's stalls, memory and disk writes

## Problem

A transfer touches nearly every node, so a p99 of R + 3 ms allows hardly any step above 250 µs on any loop. A profile of one
node of nine at 50,000 offered transfers/s (702f8f2) gave the store about 16 µs per transfer for reads, 12 for writes and 55 for
sorts, flushes and parity, against budgets of 8, 8 and 25. Most of it was TLB misses and page faults. The store's tables were on
Go's heap, so they also doubled its goal, and the node passed 1 GiB.

## Method

```
GOMAXPROCS=5 go test ./internal/storage/mvcc -run '^$' -bench 'LedgerNode/^default$' -benchtime 200000x
```

The machine was a 32-core virtual machine with other work on it, at a load average near 40. The rows of one table ran at the
same time, once each, for 13 to 18 s. Compare only within a table, and treat 2 µs as noise. *CPU* includes the benchmark's own
work, and no compaction ran. Times are µs per transfer, except the p99 of a pass of 4 transfers.

## Each change by itself

| Change | CPU | Loop | Pass p99 | Allocated bytes |
|---|---|---|---|---|
| None | 63.8 | 28.5 | 582 | 4,634 |
| One pool of huge pages outside the heap, a spinning mutex, and reads of older versions without an iterator (ca159c2) | 59.5 | 22.4 | 387 | 1,009 |
| Prefetches in tight loops, and pooled markers (1685ad3) | 54.0 | 21.7 | 410 | 646 |

| Change | CPU | Loop | Pass p99 | Allocated bytes |
|---|---|---|---|---|
| 1685ad3 | 48.0 | 24.8 | 852 | 641 |
| Recycled files; flushes paced by demand in 128 KiB; yielding (3eef402, a9caab2) | 53.0 | 23.6 | 696 | 498 |
| 28 slots per bucket of the version cache instead of 6 (b82fcb1) | 51.8 | 22.5 | 639 | 581 |
| The sort polls, so a commit wakes no thread (6773f94) | 49.2 | 18.5 | 375 | 533 |
| A commit, not the sort, requests spare chunks (c24bf19) | 51.2 | 19.4 | 432 | 520 |
| A merge copies a hot key's versions together (e129860) | 50.5 | 20.8 | 508 | 520 |

- Smaller, slower writes and yielding **cost** about 5 µs of background CPU.
- The last two rows show no gain in the totals. The profile's share of sorting fell from 7.4 to 5.7 µs with the last. The one
  before it addresses a burst of slow commits in a cluster, at about the time of the first large merge.
- **A prefetch instruction is not free.** It seems to wait for its TLB miss. One prefetch per row, 8 rows ahead of the flush, took
  155 ns per row, and 32 rows in a tight loop were faster.

## Huge pages

The host backs memory on first use, so a fresh huge page takes 13 to 23 ms. [storage-engine.md](storage-engine.md) dropped them
because a store instruction then delays a stop-the-world, and `MADV_POPULATE_WRITE` holds the address space's lock. The store
instruction now runs between `runtime.entersyscall` and `runtime.exitsyscall`, which avoids both.

The fault still occupies a core, and nine nodes take about 100 each at their first flush. A process therefore changes to small
pages after one fault above 2 ms (99c4e4b). On this machine that is the usual case, and it has a price:

| Variant | CPU | Loop | Pass p99 |
|---|---|---|---|
| Before this work | 62.6 | 30.6 | 815 |
| Always huge pages (e129860) | 52.0 | 20.4 | 514 |
| Small pages after a slow fault | 59.0 | 24.7 | 619 |

**The gain of that fallback is not proven.** It was a reaction to the p99 figures below, before their correlation with other load
was noticed. It is kept because the tail on a fresh machine matters more than 7 µs. Compare both on a quiet, freshly started one.

## The disk

Nine threads each wrote 16 KiB with `O_DIRECT|O_DSYNC` every millisecond, while nine others each wrote new files at 32 MiB/s.

| Background work | p99 of the syncs in ms, three alternating rounds of 1.2 s, sorted |
|---|---|
| None | 2.7, 2.9, 2.9 |
| **Page cache, with write-back of each 128 KiB** | 2.3, 2.8, 3.4 |
| `O_DIRECT`, 32 KiB | 3.0, 3.9, 4.2 |
| `O_DIRECT`, 128 KiB | 2.3, 2.7, 4.0 |
| `O_DIRECT`, 512 KiB | 3.5, 3.7, 6.0 |

The host stole 1.4 cores meanwhile, which hides small differences. Tables still go through the page cache. `O_DIRECT` gained
nothing here, and would send each block cache miss, compaction and parity computation to the disk. Filling the page cache costs 3
to 12 µs per transfer in the background.

Truncating a file by 256 KiB, 1, 4 and 32 MiB took 0.6, 1.1, 1.9 and 9.6 ms on this disk, which is mounted with `discard`. Obsolete
files are therefore overwritten, and a surplus is freed 1 MiB at a time. In the peak run below, new tables used up the spares: two
samples found 13 MB and 56 KB. The effect on the cluster's p99 was not measured, because no cluster run was long enough to compact.
The file system had no journal, so journal commits were neither measured nor reduced. A recycled file adds a directory sync.

The skeleton beside nine stores at the equivalent of 100,000 transfers/s had a p50 of 6.8 ms and a p99 of 175 ms with the old store,
and 4.8 and 236 ms with a9caab2. There was no run without stores, and the cause was not found.

## In a cluster

`parakv bench --local --rate 50000 --duration 14s` at 1af9e18, with a timer around each Get and Commit, in the order of running.
Every ledger check passed. *Other cores* is the user time outside the nodes, of which the generator is about 1.5; the rest was
other programs, at a higher priority than the nodes.

| Store | Other cores | Transfer p99, ms | Gets and Commits above 250 µs | Above 1.5 ms |
|---|---|---|---|---|
| New | 2.8 | 44 | 96 | 41 |
| New, no parity or scrub | 2.9 | 39 | 117 | 53 |
| Old | 5.6 | 125 | 1,454 | 314 |
| New | 3.7 | 112 | 175 | 59 |
| New, no parity or scrub | 4.2 | 113 | 137 | 51 |
| New, no yielding | 4.2 | 199 | 189 | 63 |
| Old | 1.4 | 13 | 382 | 14 |
| New | 5.0 | 175 | 300 | 142 |
| New, small pages after a slow fault (99c4e4b) | 2.5 | 35 | 64 | 19 |

The p99 follows the other load, not the variant, so these runs show neither a gain nor a cost of parity or yielding. Parity and
the scrub take 2 to 3 µs per transfer. Only the count above 250 µs is lower in every new run than in both old ones.

One quiet run (1.6 other cores, always huge pages) lasted 30 s with `--history-retention 10s`. Its p50 was 4.1 ms and its p99
8.4 ms, at R = 2.65 ms. The sampled node finished 6 collections of 677,000 versions in total. Per transfer, reads took 5.0 µs, writes
5.4, sorts 4.8, flushes 20, parity 2.3 and collection 15. Collection read every table and filled the block cache, and the nodes
reached 1,070 MiB. A local cluster's `--cache-bytes` was halved for that reason (6b1a750); the run was not repeated.

`LedgerNode/peak` kept up with one node's share of 185,000 transfers/s for 40 s, with compactions, in 710 MiB. Level 0 ended at 26
sublevels, so a longer run is not proven. Flushes took 20 µs, compactions 18, sorts 4.5 and parity 3.3, which misses the budget of 25.

## What remains

- A read that misses the version cache and the block cache takes 250 to 700 µs, and at times several milliseconds.
- A commit holds the buffer's mutex for its whole batch, so one of over 1,500 rows exceeds 250 µs.
- A row of 256 KiB or more, such as a checkpoint, is copied into fresh heap memory at about 1 ms per MiB.
- The background allocates about 0.5 KB per transfer, mostly for parity and Pebble's filters, and checkpoints as much again.
