# Storage engine

## Problem

Summed over its three replicas, a ledger transfer makes 8 point reads (6 of absent random keys, 2 of balances, Zipf over
1M accounts) and 27 writes of about 100 bytes at random positions. At 50,000 transfers/s on 32 cores the whole system
has 640 µs of CPU per transfer. Early measurements of Pebble (2.9 µs a write, 7 to 10 µs an absent read) predicted
about 150 µs for storage. The first working version took 460 µs.

Rounds 1 to 3 tuned Pebble and ended at 200 to 320 µs, which was still half of a node's CPU. The goal of 100,000
transfers/s at 250 µs leaves storage about 70 µs, half of it on the event loops. Round 4 therefore replaced Pebble's
memtable, and round 5 paced the disk writes. They describe the present design, which [large-data.md](large-data.md) and
[garbage-collection.md](garbage-collection.md) extend. [rolling-merges.md](rolling-merges.md) replaced the compactions, and
[key-filter.md](key-filter.md) the filter's stages.

## Method of rounds 1 to 3

The benchmark is in the tag `baseline`.

```
GOMAXPROCS=4 go test ./internal/mvcc -run '^$' -bench 'LedgerTransfer/^default$' -benchtime 150000x
```

One session loads 1M balances, then runs 150,000 transfers with one commit each and checks the timestamp of every read.
The store ends at 640 MiB. *CPU* is the process's user and system time per transfer, with flushes and compactions.
*Loop* is the wall time of the calling goroutine. Both are in µs.

The machine was a shared 32-core AMD EPYC VM, with up to 10 variants running at once. The final configuration took from
194 µs (5 processes) to 327 µs (9 processes and other load), so compare only within a table. Rows are single runs unless
they list several; differences under 3% are noise.

## Round 1: one change at a time from the first version

The base was columnar 4 KiB blocks, 10-bit bloom filters on all levels, no compression, a 32 MiB memtable, a 256 MiB
cache and an L0 threshold of 4. The rows from "No bloom filters" down ran in a second wave with less contention, so
their gains are overstated; round 2 has the better estimates.

| Change | CPU | Loop | Written MiB |
|---|---|---|---|
| None | 462 | 186 | 3,814 |
| Memtable 8 / 16 / 64 MiB | 559 / 497 / 422 | 212 / 195 / 188 | 4,565 / 4,085 / 3,184 |
| Cache 32 MiB | 446 | 188 | 3,591 |
| Bloom 16 bits | 463 | 186 | 3,836 |
| New iterator for each read | 474 | 195 | 3,878 |
| No bloom filters | 577 | 293 | 4,056 |
| Fastest compression | 419 | 176 | 2,052 |
| L0 threshold 2 / 8 / 16 | 446 / 353 / 336 | 171 / 180 / 194 | 4,758 / 2,986 / 2,393 |
| 16 KiB blocks | 321 | 156 | 3,844 |
| 256 KiB index blocks | 383 | 163 | 3,904 |
| Row blocks | 279 | 165 | 3,861 |
| No read-triggered compactions | 380 | 169 | 3,846 |

The guess that Pebble's newest table format would be the cheapest was wrong. Its writer passes every block to another
goroutine, and the profile showed the wake-ups and one `write` call per 4 KiB.

## Round 2: one change at a time from the tuned version

The base was row blocks of 16 KiB, 256 KiB index blocks, an L0 threshold of 8, no read-triggered compactions, and table
writes buffered to 256 KiB (commit 50ee481).

| Change | CPU | Loop | Written MiB |
|---|---|---|---|
| None | 248, 242 | 174, 175 | 2,768 |
| Columnar blocks | 310 | 185 | 2,754 |
| Fastest compression | 279 | 166 | 1,682 |
| Memtable 16 / 64 MiB | 274 / 245 | 170 / 182 | 3,664 / 2,395 |
| L0 threshold 4 / 16 | 265 / 251 | 159 / 196 | 3,878 / 2,111 |
| 4 / 8 KiB blocks | 258 / 261 | 171 / 181 | 2,803 / 2,880 |
| 4 KiB index blocks | 264 | 184 | 3,075 |
| Unbuffered table writes | 258 | 175 | 2,768 |
| Read-triggered compactions | 255 | 183 | 2,821 |
| Base level of 1 GiB, not 256 MiB | 260 | 173 | 3,373 |
| No splitting of flushes | 258 | 181 | 3,011 |
| Value blocks off | 246 | 176 | 2,768 |
| Comparer without a shortcut on the first 8 bytes | 251 | 182 | 2,765 |
| Absent reads left out | 213 | 124 | 3,026 |

- Compression costs 14% more CPU and stores 281 MiB instead of 639, with values that are two thirds zeros. It is off
  because CPU is the limit. A deployment that is short of disk would want it on.
- The comparer shortcut mostly moved the cache miss from the last byte of a key to the first. It is in 50ee481 and was
  removed.

## Round 3: caches in front of Pebble

| Change | CPU | Loop |
|---|---|---|
| No version cache (one slot) | 252, 247, 249 | 179, 177, 178 |
| Version cache, 65,536 slots | 234, 235, 236 | 151, 158, 158 |
| The same, L0 threshold 16 | 231, 235 | 172, 176 |
| The same, transparent huge pages for `malloc` | 240 | 149 |

**Kept: a cache of the newest version of recently read keys.** A hot balance is in every level, so bloom filters do not
help it. The cache saves 6% of CPU and 12% of loop time. Round 4 rebuilt it.

**Not built: a filter of recently written keys.** Leaving out the absent reads bounds the gain of any filter at about
32 µs. A filter of recent keys lets a read skip only the memtables, whose seeks were 7% of the profile for all eight
reads. It needs a second iterator and an update on each of 24 writes, which would take back much of that. A filter of
all keys reaches the bound, but needs a scan at startup and memory proportional to the data, so it would help only
small stores. Round 4 showed that this judged the filter too low: it is what permits rare compactions.

## Result of rounds 1 to 3

Three runs of each, all at the same time on a loaded machine:

| Version | CPU | Loop |
|---|---|---|
| First version | 578, 568, 586 | 252, 249, 249 |
| Final | 327, 315, 315 | 221, 211, 211 |
| Final, with a new iterator for each read | 325, 335, 339 | 224, 230, 233 |

With less contention the final configuration took 200 µs of CPU with cgo and 194 µs without. That misses the 150 µs
prediction. The largest remaining cost, a quarter to a third of the total, is insertion into Pebble's skiplist, which
is bound by cache misses; only fewer writes or another memtable would remove it. Compaction cost grows with the store,
and nothing above 640 MiB was measured.

About 10 of 150,000 transfers took over 2 ms, the slowest 13 to 15 ms (up to 40 ms under load). None of those sampled
coincided with a flush or a queued memtable; the cause was not found.

An idle process with a default store is about 40 MB resident after 200 flushes, with or without cgo. Opening and
closing a small store in memory takes 0.6 to 0.9 ms.

## Round 4: a write buffer instead of the memtable

### Design

- **A commit** copies its rows into an arena without pointers and updates a hash index of each key's newest row. All
  sessions share one buffer, under a mutex for writers and with no lock for point reads. A buffer per session was the
  first plan, but a flush would have had to seal all of them at one point, and exporters to merge them. A node's 300,000
  rows/s hold the mutex for a tenth of the time.
- **The index never rehashes**, because moving a million slots would stop a loop for tens of milliseconds. A background
  task adds a larger table, and lookups consult all. The next buffer starts at the right size.
- **Order** is established in the background: runs of 1,024 entries, merged 8 at a time. Sorting at the first scan
  would have stopped its loop for 100 ms. The runs also serve reads below a key's newest version by binary search, so no
  chain of versions is needed, and the flush only has to finish the merge.
- **A flush** writes tables and ingests them in one manifest update, with the metadata and the range deletions.
- **One Bloom filter of all flushed keys** answers absent reads in about 3 memory accesses at any depth of level 0.
  Compactions can therefore wait for 16 flushes instead of 4. The filter takes 2.7 bytes per key, about twice as much as
  Pebble's filters, which then need not stay in the block cache for absent keys.
- **The version cache** is updated by the flush, not by each write, and only for keys that the filter already knew.

### Method

```
GOMAXPROCS=5 go test ./internal/mvcc -run '^$' -bench 'LedgerNode/^default$' -benchtime 666666x
```

Two sessions issue one node's share of 100,000 transfers/s on 9 nodes at a fixed rate, check every read, and a
checkpoint flushes every 3 s. 60 s store 1.6 GiB. *CPU* is per transfer. About 25 µs of it is the benchmark's own
sleeping, waking and generating of rows, as the profile shows. *Loop* is wall time, so it includes waits for a core. The
variants of one table ran at the same time, once each, unless it says otherwise. The old store is that of `baseline`, with a 64 MiB memtable.

### Each change by itself

60 s, with the machine's load average near 100 (commit 256a7b8):

| Variant | CPU | Loop | Written MiB |
|---|---|---|---|
| Old store | 348 | 331 | 9,851 |
| All of the design | 101 | 56 | 2,912 |
| No key filter | 198 | 198 | 2,792 |
| No version cache | 229 | 246 | 2,651 |
| Index tables probed one after another, growing by 4 instead of 16 | 106 | 60 | 2,912 |
| One table per flush | 93 | 49 | 2,903 |

60 s, with the load average near 7 (commit 546ed5c):

| Variant | CPU | Loop | Written MiB |
|---|---|---|---|
| Old store | 312 | 234 | 9,918 |
| Level 0 compacted at depth 8 / 16 / 32 | 110 / 105 / 82 | 40 / 42 / 41 | 3,884 / 2,912 / 1,642 |
| Depth 16, 120 s | 94 | 37 | 5,797 |
| The same with one table per flush | 158 | 35 | 19,057 |

The profile of depth 16 gives 78 µs to the store: 22 to reads, 12 to writes and commits, 8 to sorting, 20 to the rest
of the flush and 17 to compactions. Of the reads, 13 µs are those that reach Pebble, an estimated 2%: mostly the first read of an
account, which opens a table in every sublevel.

- **Depth 32 is not the default.** Its gain is that its first compaction falls after the end of the run, and every scan
  would pay for twice the tables.
- **One table per flush looked better and is not.** Pebble stops adding level 0 tables to a compaction at 100 MB if the
  next would add half as much again, and at 500 MB in any case. With tables that span all keys it takes one or two at a
  time and rewrites the whole next level for each. That shows in the run of 120 s. Flushes are therefore cut at the
  same keys each time, into about 4 stacks.
- **4 KiB blocks** made no difference (71 against 70 µs over 20 s).

Other workloads, 20 s:

| Workload | Old CPU | New CPU | Old loop | New loop |
|---|---|---|---|---|
| Skewed accounts | | 79 | | 42 |
| Uniform accounts | 257 | 80 | 205 | 44 |
| All keys share their first 12 bytes | 243 | 120 | 189 | 43 |
| A scan of 10 rows per 4 transfers | 258 | 117 | 206 | 80 |

Sort entries hold only the first 7 bytes of a key, so with a common prefix every comparison reads two rows. That costs
40 µs more, all in the background. A short scan costs about 150 µs at an average depth of 4, and more with each sublevel.

### Huge pages failed

The profile of the first version was mostly cache and TLB misses, so huge pages looked promising.

| Variant | CPU | Slowest pass of 4 transfers |
|---|---|---|
| Index, filter and cache in huge pages, `MADV_POPULATE_WRITE` (772c340) | 74, 75, 74 | 70, 45, 74 ms |
| The same, faulted in by stores (5b17865) | 77, 77, 78 | 7, 70, 94 ms |
| Small pages, faulted in by stores in the background | 72, 71, 70 | 3.4, 2.8, 3.8 ms |
| Small pages, faulted in by the loops | 85, 85, 86 | 11, 51, 69 ms |

These are runs of 16 s, one row after another. The gain that an earlier comparison had credited to huge pages came from
taking the page faults in advance. The stalls began when the filter grew by 57 MiB, and lasted multiples of about
13 ms. The likely cause is that this virtual machine's host backs new memory on first use, so that one huge page is 512
faults of the host. `MADV_POPULATE_WRITE` holds the address space's lock meanwhile, and a store cannot be preempted for
the garbage collector. Huge slabs for the arena (98c69b7) gained nothing either: 70 against 69 µs.

## Round 5: pacing the disk

Nine threads each overwrote 16 KiB and called `fdatasync` every millisecond, as the Raft logs do, while nine others each
wrote 44 MiB of tables within 2.5 s. The table gives the p99 of the syncs in ms, in two runs on a busy machine.

| Table writes | p99 |
|---|---|
| None | 1.5, 3.5 |
| 250 MB/s, `fsync` at the end | 67, 69 |
| 250 MB/s, Pebble's write-back of 512 KiB at a lag of 1 MiB | 9.7, 8.4 |
| 250 MB/s, write-back of each 128 KiB | 2.4, 3.5 |
| **64 MB/s, write-back of each 256 KiB** | 1.8, 5.1 |
| 32 MB/s, write-back of each 256 KiB / 64 KiB | 2.2, 4.4 / 18, 4.5 |
| 32 MB/s, `O_DIRECT` | 4.9, 3.9 |

Starting the write-back of each piece at once is the gain; the last four rows are within the noise of the first. The
rate limit is kept because it also spreads the CPU time of a flush. It is lifted when flushes or compactions fall behind.

Not tried: `O_DIRECT` in the store, because the first read of each block would then wait for the disk on a loop;
compression, because the ledger's values are random bytes; and a lower thread priority, because a descheduled Go thread
delays the garbage collector for all.

## Result of rounds 4 and 5

Over 60 s the store takes about 78 µs per transfer, 34 µs of it on the loops, which misses the goal of 70 µs. The
benchmark's whole process fell from 312 to 105 µs, and the bytes written from 9,918 to 2,912 MiB. Those runs still had
huge pages; the final version ran only for 16 s. There a pass of 4 transfers had a p99 of 0.4 ms and a p99.9 of 0.7 ms,
and the slowest took 3.8 ms.

In a profile of `parakv bench --local --rate 0 --duration 25s --node-flag=--shards=2` (772c340, load average near 100),
the store had 11% of the samples, and the ledger check passed. Old and new were not compared alternately end to end, and
the effect of the pacing on the commit p99 was not measured there.

What remains:

- The key filter is rebuilt after a restart by reading all keys, and until then reads cost as in "No key filter". So do
  they in a store with more keys than `--cache-bytes` has bytes. Nothing above 3.2 GiB was measured.
- The split keys are not stored, so the first compactions after a restart are larger.
- A metadata value is copied once on its loop, and an imported chunk holds the buffer's mutex while it is indexed.

## Key encoding

A key is followed by a zero byte and a suffix whose last byte is its length, so arbitrary keys need no escaping and
`Split` is one subtraction. An outcome uses its record key as the prefix and its transaction ID as the suffix. Span
bounds, range deletions and the exporter's timestamp filter are then the same code for versions and outcomes. A scan
seeks after 4 steps within one key; a test counts the rows that Pebble reads past a key with 50,000 versions.

## Failures

Pebble exits the process on `Fatalf`, retries a failed flush forever, and never ends a write stall after one. The store
instead latches the first error and refuses all later file writes, so the disk looks like a crash at that moment.

The first idea was that returning from `Fatalf` would then be enough. A test that fails each write operation in turn
disproved it twice:

1. Pebble panics when the directory sync of a manifest switch fails.
2. Pebble updates its L0 index before it writes the manifest. After a failed write, the rollback of a compaction
   panicked on the mismatch. Only the race build, which enables Pebble's assertions, showed this.

So errors on files other than tables are hidden from Pebble and reported only through the latch. Pebble's write stall
is disabled. A flush waits while level 0 has 100 sublevels, a commit waits while the write buffer has twice its
limit, and a failure ends both waits.
