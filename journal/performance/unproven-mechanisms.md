# Mechanisms without a measured gain

## Problem

The rebuild of the commit path added several tricks in groups, on a noisy machine. None had a gain of its own on record, and four
`go:linkname` directives tied the node to the runtime's internals. Each was measured alone, and deleted unless it gained.

## Method

A throwaway binary selected one variant by an environment variable. Twelve AMD EPYC virtual machines of 8 cores each ran local clusters:

| Setting | `bench --local` | Models |
|---|---|---|
| Rate | 3 nodes with one loop on a dedicated core, 12,000/s for 16 to 22 s | 9 nodes at 50,000/s |
| Peak | The same nodes in a closed loop. Short: 5 s after 1 s. Long: 7 s after 11 s | Their peak |
| Shared | 15 nodes without dedicated cores, 8,000/s for 14 s, flushes of 16 MiB | 60 nodes on 32 cores |

The first attempt gave each variant one machine and three alternating pairs. It resolved little: one binary's peak varied from 29,000 to
44,000/s on one machine. Later each machine ran all variants in random order, and a run counts relative to the mean of its round.
The tables give the change against the unchanged binary ± its standard error, from 14 to 27 runs per variant. Two values are two such
series. No transfer failed, and every ledger check passed. The runs include flushes, but few merges.

## Results

| Variant | Rate: p99 | Rate: p99.9 | Peak: CPU per transfer | Decision |
|---|---|---|---|---|
| No prefetching in apply | | | +7 ± 1% (short) | Kept |
| No prefetching at all, three pairs | | | +22, +28, +25% | Kept |
| The generated protobuf decoder | +19 ± 11% | +40 ± 15% | +2 ± 1% (short), +1 ± 3% (long) | The hand-written one is kept |
| Store: small pages | −3 ± 9% | −15 ± 12% | +3 ± 2% (short), +6 ± 2% (long) | Huge pages are kept |
| Store: huge pages without the fallback | 0 ± 6% | +5 ± 11% | +9 ± 2% (short), −7 ± 3% (long) | Deleted in e558d55, and restored |
| Page faults without `entersyscall` | +2 ± 6% | +2 ± 10% | | Deleted in e558d55, and restored |
| Both of these | +4 ± 8% | +5 ± 12% | | |
| No `cpuyield` | +20 ± 18%, +9 ± 9% | +8 ± 21%, +11 ± 13% | | Deleted in 6070e58, and restored |
| `runtime.Gosched` instead of `goyield` | −3 ± 9%, +24 ± 18% | −2 ± 14%, +25 ± 19% | | Deleted in 34ef5a3, and restored |
| Early collections, added to a plain heap | +1 ± 6% | −4 ± 11% | | Deleted (d202974) |
| The resident heap with huge pages and early collections, against a plain one | +9 ± 8% | +8 ± 12% | | Deleted (d202974) |
| The resident heap without huge pages, three pairs | +8, −7, +12% | +7, −33, +58% | −8, +8, −10% | Deleted (d202974) |
| Spinning also after an iteration above 1 ms | | | −2 ± 2% (short) | The exception is deleted |

`--log-core` had no code behind it, and is deleted too.

**Huge pages.** The fallback to small pages after one fault of 2 ms fired in every run, so on these machines it cancelled about half of the
gain. The short peak first suggested deleting huge pages altogether, but it measures mostly their first faults. The store's own benchmark
(`LedgerNode/^default$`, 300,000 transfers, four alternating runs on a busy machine) agrees with the long peak:

| Variant | CPU per transfer, µs | Of that on the loop |
|---|---|---|
| Small pages | 61, 56, 68, 61 | 18, 16, 22, 20 |
| With the fallback | 64, 60, 57, 69 | 24, 18, 16, 23 |
| Huge pages | 52, 54, 61, 52 | 13, 14, 16, 14 |

In the shared setting, huge pages without the fallback and `entersyscall` raised the p50 by 8 ± 3% and the p99 by 8 ± 5%. A slow fault blocks
a core, which matters only if a loop needs that core. So e558d55 used huge pages exactly on nodes with loop cores.

**Yielding.** The large means for `cpuyield` and `goyield` are within two standard errors. The median p99 was 7.4 and 8.0 ms without `cpuyield`,
7.1 and 7.8 without `goyield`, and 7.2 and 7.7 with both. In the shared setting, where `cpuyield` should matter most, its removal changed
the p99 by 0 ± 5% and the p50 by +4 ± 4%.

**The decoder** takes 0.37 to 0.41 µs and no allocation per transfer, against 3.1 to 3.9 µs and 2,400 bytes (`BenchmarkDecodeTransfer`, three
runs). That would about double a node's allocation, and so its collections, which probably explains the tail.

## Three deletions that were reverted

The last check used 32 cores, of which the host stole 2 to 5. It alternated 34ef5a3 with a468142, which still had the fallback, `entersyscall`,
`cpuyield` and `goyield`, and was patched to have the resident heap too. The load of 50,000/s started without a warm-up on 9 nodes.

| Binary | 9 nodes, 12 s: p50, ms | p99, ms | 60 nodes, 6 s: p50, ms | p99, ms |
|---|---|---|---|---|
| With all mechanisms | 4.8, 7.7, 6.4 | 18, 32, 19 | 459, 20, 30 | 5,001 (4,765 failed), 55, 165 |
| Without them | 10.5, 10.0, 8.5 | 31, 91, 24 | 24, 15, 22 | 149, 49, 54 |

On 9 nodes every run without them was worse, although those runs also lost more time to the host. The runs do not show which mechanism matters.
`goyield` is the first suspect: `Gosched` wakes a thread every 8 ms, which is slow if its core is stolen. So the three commits are reverted until
each is measured alone on a contended host, which the quiet machines of 8 cores did not model. The plain heap stays: on 32 quiet cores, alone, it
gave a p99 of 8.4, 10.3 and 10.3 ms against 14.5, 8.7 and 7.9, and a p50 of 4.7 ms against 4.6 to 5.1. It is not cleared for a contended host.

On that host, 200/s took 2.21, 2.14 and 2.06 cores with 34ef5a3, at 1.23, 1.04 and 0.99 ms above R.

## The four restored mechanisms, each alone

Ten such machines ran 692 benchmarks of 12 to 16 s, in rounds of all six variants in random order. *Dedicated* is 3 nodes with one loop core each at 12,000/s, and *shared*
is 15 nodes at 6,000/s. In half of the rounds, a real-time process on each core took 12% of it in bursts of 2 ms on average, to model steal. Unlike steal, the guest's
scheduler can see it. The host's own steal had a median of 0.5%. No transfer failed. Each cell is the mean logarithm of the ratio to the unchanged binary in the
same round, in percent ± its standard error, from 27 to 30 rounds, first quiet and then contended.

| Without | Setting | p50 | p99 | CPU per transfer |
|---|---|---|---|---|
| The huge-page fallback | Dedicated | −3 ± 3, +4 ± 7 | +21 ± 15, +21 ± 14 | **+2.6 ± 0.4, +2.3 ± 0.8** |
| | Shared | +3 ± 3, +2 ± 4 | +1 ± 3, +1 ± 4 | +0.2 ± 0.5, +0.8 ± 0.7 |
| `entersyscall` | Dedicated | +2 ± 3, −5 ± 5 | 0 ± 6, +12 ± 14 | +0.4 ± 0.5, +0.2 ± 0.8 |
| | Shared | +1 ± 2, 0 ± 4 | 0 ± 3, 0 ± 4 | 0.0 ± 0.4, +0.4 ± 0.7 |
| `cpuyield` | Dedicated | +1 ± 4, −2 ± 5 | 0 ± 6, −10 ± 9 | −0.6 ± 0.4, −0.3 ± 0.6 |
| | Shared | +3 ± 3, +2 ± 4 | +3 ± 3, +3 ± 5 | +0.1 ± 0.4, +0.6 ± 0.9 |
| `goyield` | Dedicated | +7 ± 4, +2 ± 6 | +12 ± 7, +8 ± 16 | 0.0 ± 0.5, +0.2 ± 0.7 |
| | Shared | **+12 ± 2, +8 ± 4** | +5 ± 3, +7 ± 4 | −2.8 ± 0.4, +0.4 ± 0.8 |
| All four | Dedicated | +6 ± 4, +4 ± 4 | +26 ± 6, +3 ± 10 | +2.2 ± 0.4, +1.3 ± 0.7 |
| | Shared | +18 ± 3, +10 ± 2 | +10 ± 4, +14 ± 6 | −3.2 ± 0.5, −0.3 ± 0.5 |

- **`goyield` stays**, with its two `go:linkname` directives. The earlier series had not tried it on shared cores.
- **The fallback stays.** Over both conditions it gains 21 ± 10% at the p99, which is only two standard errors, and 2.5% of the CPU. These runs are short, so they favor it: the long peak above
  cost 7 ± 3% more CPU with it.
- **`entersyscall` and `cpuyield` are deleted.** Over all 112 rounds, their removal changed the p99 by +3 ± 4% and −1 ± 3%. The runs have flushes but few merges, and each was removed with the other present.

Together, the two that stay explain the whole effect of removing all four. The contention itself changed no conclusion.
