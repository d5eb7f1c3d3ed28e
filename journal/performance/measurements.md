# Measurements against the targets

[benchmarks-before-the-rebuild.md](benchmarks-before-the-rebuild.md) has the figures of release 9d3c639 and their method. This file has the commits that they
came from and the comparisons with older code. Each set ran on a fresh 32-core machine. No run of `parakv bench` found a violation, and no run
was left out.

| Set | Commit | Figures | Warm-up run: transfers/s, stolen cores |
|---|---|---|---|
| 1 | c1e60aa | The peak, with and without one fee account, against `baseline` | 68,696, 1.55 |
| 2 | 1e60f20 | 50,000/s on 9 and 60 nodes; 12 cores | 78,387, 0.42 |
| 3 | bbecd3c | 200/s, 20 ms of zone delay, the plot, TLS, the profile | 78,997, 0.54 |
| 4 | dade5c4 | Against fc57df8; the peaks of sequential keys, 20,000 groups and 60 nodes | 79,706, 0.13 |
| 5 | 3154ce5 | Bulk commands. Only two runs, and their output was truncated after the rates of the largest rows | 75,759, 1.07 |

## Against the baseline

`parakv bench --local --rate 0 --duration 10s`, alternating, each commit with its own generator and defaults:

| Figure | `baseline` (af7bef4) | c1e60aa | Ratio of medians |
|---|---|---|---|
| Transfers/s | 24,338, 26,365, 28,063 | 88,244, 93,697, 93,893 | 3.55 |
| CPU per transfer, µs | 527, 486, 459 | 248, 235, 234 | 0.48 |
| Commit p99, ms | 146, 142, 127 | 64, 63, 59 | 0.44 |
| Stolen cores | 0.08, 0.01, 0.01 | 0.08, 0.02, 0.02 | |

The last change to the product's code, at bdcec18, gave 3.17 on a machine with heavy steal, and 3.43 in one repeat with a
longer warm-up. benchmarks-before-the-rebuild.md has both. Its median of 85,126/s is 9% below c1e60aa's, and `baseline` was 6% lower on that machine too.

## Before and after splits, placement and garbage collection

Alternating runs of `--rate 0 --duration 10s` and `--rate 50000 --duration 20s`. No transfer failed.

| Figure | fc57df8 | dade5c4 | Ratio of medians |
|---|---|---|---|
| Peak transfers/s | 76,026, 80,524, 82,223 | 92,679, 94,653, 86,208 | 1.15 |
| CPU per transfer at the peak, µs | 267, 253, 247 | 237, 233, 254 | 0.94 |
| Stolen cores at the peak | 0.30, 0.01, 0.02 | 0.01, 0.01, 0.02 | |
| Transfer p50 at 50,000/s, ms | 12.3, 11.8, 13.5 | 5.9, 5.5, 5.8 | 0.47 |
| Transfer p99 at 50,000/s, ms | 48.4, 51.5, 69.3 | 21.6, 17.7, 21.1 | 0.41 |
| CPU per transfer at 50,000/s, µs | 397, 399, 398 | 418, 415, 418 | 1.05 |
| Stolen cores at 50,000/s | 0.02, 0.01, 0.03 | 0.02, 0.00, 0.01 | |

The newer commit is faster with those features in it. It also has the commit path's optimizations and half as many closed-loop
clients, so the comparison does not isolate the features' cost. With the default retention of an hour, these runs collect no version.

An earlier comparison of the key layouts on a loaded machine was inconclusive: 9,158, 10,767 and 20,671 transfers/s with
`sequential`, against 15,682, 15,084 and 16,865.

## What short runs get wrong

Set 1 also had one 10-second run of three variants at 50,000/s, directly after the warm-up.

| Flags | Transfer p50 and p99, ms | Stolen cores | p99 of the 60-second runs of set 2, ms |
|---|---|---|---|
| `--audit` | 7.8, 48.6 | 0.28 | 24 to 28 |
| `--fee-accounts 1` | 6.9, 29.6 | 0.05 | 21 to 37 |
| `--api interactive --skew 0` | 11.5, 96 | 0.04 | 40 to 70 |

- The 40-second warm-up does not remove the whole effect of a fresh machine. In every set, the first round has the most
  steal and mostly the worst figures.
- Short runs of 60 nodes had reached 48,500 to 49,700/s ([event-loop.md](event-loop.md)). Over 60 s, two runs failed 1.8% of
  their transfers. The third, with half a core stolen, fell to 31,000/s at 786 µs per transfer against about 490, and had
  25,302 ambiguous commits. The cause of that collapse was not investigated.
- The nodes use about 21 cores at 50,000/s and 22 at the peak, because a loop with less load runs smaller batches. CPU per
  transfer therefore compares two versions only at the peak.
- An earlier run had shown a higher p99 at 200/s with `--spin-time=30ms` (9 to 11 ms against 5). These did not: 5.1 to 6.6 ms
  against 5.2 to 6.7, although the runs with spinning lasted only 10 s.

## The profile's parts

Each stack of `go tool pprof -traces` counts for the first of these that it contains: the collector, allocation, the log's
sync, the store's background tasks, a socket system call, the poller's wait, a store write, a store read. Any other stack
counts for the package of its innermost frame that belongs to a part, so decoding counts for its caller. The samples cover
21.7 of the 22.0 cores that the nodes reported. The first estimate of the floor was 200 µs on 9 nodes, before the write buffer
and the paced entries existed.

## Bulk commands on a loaded machine

Before set 5, the same benchmark ran on 24 shared cores at a load average of 21 to 124, with a disk of 1,000 to 1,500 MB/s.

| Command | 120-byte rows, MB/s | 1,020-byte rows | 16,020-byte rows | CPU per 120-byte row on the nodes, µs | Command's peak memory, MiB |
|---|---|---|---|---|---|
| `backup` | 106, 292, 157 | 301, 255, 184 | 406, 190, 278 | 3.7 to 4.6 | 469 |
| `export` | 85, 254, 143 | 353, 203, 156 | 456, 244, 293 | 3.5 to 5.0 | 129 |
| `import` | 74, 144, 86 | 165, 198, 129 | 263, 169, 247 | 9.2 to 12.5 | 435 |
| `restore`, with both checks | 56, 80, 48 | 125, 82, 71 | 165, 138, 16 | 12.7 to 15.3 | 331 |

## TLS on a small machine

Three nodes on 8 cores at 10,000 transfers/s, alternating: 489, 461 and 465 µs per transfer without TLS, and 483, 468 and 485
with it. The p99 was 68, 40 and 29 ms against 49, 42 and 55.
