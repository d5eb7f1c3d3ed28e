# Storage engine

## Problem

Summed over its three replicas, a ledger transfer makes 8 point reads (6 of absent random keys, 2 of balances, Zipf over
1M accounts) and 27 writes of about 100 bytes at random positions. At 50,000 transfers/s on 32 cores the whole system
has 640 µs of CPU per transfer. Early measurements of Pebble (2.9 µs a write, 7 to 10 µs an absent read) predicted
about 150 µs for storage. The first working version took 460 µs.

## Method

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
help it. The cache saves 6% of CPU and 12% of loop time. Its price is a stricter rule: one session at a time may use a
key, or a stale version could stay cached.

**Not built: a filter of recently written keys.** Leaving out the absent reads bounds the gain of any filter at about
32 µs. A filter of recent keys lets a read skip only the memtables, whose seeks were 7% of the profile for all eight
reads. It needs a second iterator and an update on each of 24 writes, which would take back much of that. A filter of
all keys reaches the bound, but needs a scan at startup and memory proportional to the data, so it would help only
small stores.

## Result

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
is disabled; a throttle that also ends on failure blocks writers above 8 queued memtables or 200 L0 sublevels.
