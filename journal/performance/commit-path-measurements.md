# Measurements of the rebuilt commit path

The steps of the [rebuild](../transactions/batched-commit-path.md) were developed on a machine with other load, where a gain of 5% is
noise. This file measures them on otherwise idle 32-core virtual machines. [docs/benchmarks.md](../../docs/benchmarks.md) has
the final figures. Every run is listed, and none found a violation.

## Each step by itself

Each row is a commit on main that contains the rows above it, so a step's gain is the change from the previous row. A row
also contains the unrelated commits before it. Each commit ran with its own generator and defaults. There were three
rounds over all commits, the second in reverse order. No transfer failed.

`parakv bench --local --rate 0 --duration 5s`:

| Commit | Step | Transfers/s | Change of the median | CPU per transfer, µs | Highest memory, MiB | Stolen cores |
|---|---|---|--:|---|--:|---|
| 9d3c639 | The release | 82,194, 88,075, 90,766 | | 263, 251, 243 | 831 | 0.68, 0.01, 0.01 |
| 787578d | Correctness fixes | 79,298, 88,728, 90,556 | +1% | 278, 253, 246 | 900 | 0.33, 0.01, 0.01 |
| c6e33f5 | Pooled requests | 69,928, 87,805, 90,673 | -1% | 301, 255, 246 | 870 | 1.88, 0.02, 0.01 |
| dc21cf2 | Batch messages, recycled entry buffers | 83,084, 91,272, 93,047 | +4% | 263, 245, 240 | 902 | 0.41, 0.01, 0.01 |
| 3c8833d | Slabs, asynchronous log | 94,789, 98,249, 96,544 | +6% | 230, 225, 228 | 904 | 0.11, 0.03, 0.02 |
| 54529be | Appends outside the Raft library | 91,820, 104,516, 102,953 | +7% | 237, 215, 216 | 789 | 0.55, 0.01, 0.01 |
| a9caab2 | Store: huge pages, recycled files, paced flushes | 98,765, 106,779, 98,418 | -4% | 219, 206, 220 | 708 | 0.16, 0.02, 0.12 |
| 101b324 | Late apply, client and generator | 114,538, 120,111, 114,876 | +16% | 197, 186, 196 | 772 | 0.11, 0.02, 0.02 |
| 1bccc44 | Runtime defaults, frames without allocation | 126,530, 126,163, 125,746 | +10% | 179, 179, 179 | 846 | 0.05, 0.02, 0.01 |
| b26c5f4 | Store tuning, sector checksums, caches within 1 GiB | 131,747, 128,550, 120,054 | +2% | 174, 179, 190 | 833 | 0.03, 0.13, 0.02 |
| b636d43 | Step derived from load, less spinning | 120,583, 128,565, 129,108 | 0% | 188, 175, 177 | 842 | 0.36, 0.02, 0.01 |

`parakv bench --local --rate 50000 --duration 5s`:

| Commit | Transfer p50, ms | Transfer p99, ms | Change of the median p99, ms | Read p99, ms | Stolen cores |
|---|---|---|--:|---|---|
| 9d3c639 | 7.2, 6.4, 6.4 | 55.3, 24.0, 23.2 | | 111, 49, 47 | 0.24, 0.02, 0.01 |
| 787578d | 8.6, 6.0, 6.3 | 41.2, 20.0, 23.1 | -0.9 | 82, 39, 42 | 0.83, 0.01, 0.00 |
| c6e33f5 | 8.7, 8.1, 6.1 | 41.1, 27.9, 24.2 | +4.8 | 87, 62, 45 | 0.68, 0.03, 0.00 |
| dc21cf2 | 7.0, 5.8, 6.3 | 33.0, 17.6, 22.0 | -5.9 | 65, 41, 47 | 0.14, 0.00, 0.02 |
| 3c8833d | 6.3, 5.8, 6.1 | 29.5, 21.9, 22.9 | +0.9 | 63, 47, 50 | 0.04, 0.01, 0.01 |
| 54529be | 6.0, 5.6, 5.7 | 27.2, 16.4, 16.2 | -6.5 | 53, 39, 42 | 0.11, 0.02, 0.01 |
| a9caab2 | 5.4, 5.7, 5.6 | 17.2, 17.1, 16.6 | +0.7 | 37, 41, 43 | 0.02, 0.02, 0.02 |
| 101b324 | 5.3, 5.3, 5.1 | 12.0, 13.1, 12.7 | -4.4 | 42, 46, 42 | 0.05, 0.02, 0.01 |
| 1bccc44 | 4.9, 4.9, 5.0 | 9.1, 9.6, 10.0 | -3.1 | 39, 39, 40 | 0.01, 0.02, 0.02 |
| b26c5f4 | 5.0, 4.8, 5.0 | 11.2, 10.8, 10.9 | +1.3 | 42, 40, 41 | 0.08, 0.02, 0.04 |
| b636d43 | 4.8, 4.9, 4.9 | 10.2, 11.0, 10.7 | -0.2 | 39, 40, 40 | 0.02, 0.10, 0.01 |

- The first round had the most steal, so it makes the early commits look worse than they are.
- Pooled requests and the store's first step show no gain by themselves. Five seconds include little of the store's
  background work, which that step addresses.
- The commits from 1bccc44 to b26c5f4 raised the p99 in every round, by 0.9 to 2.1 ms. They were not bisected.
- The read p99 stays near 40 ms through all steps.

## Other configurations

Alternating pairs of `parakv bench --local FLAGS`. The first pair ran 53e59e9 on a fresh machine with up to 2.0 cores
stolen. The other two ran b636d43 on another machine with at most 0.07, except for 0.54 in its first run at 20,000/s.

| Flags | Figure | 9d3c639 | Rebuilt |
|---|---|---|---|
| `--nodes 60 --rate 50000 --duration 10s` | Committed/s | 35,111, 42,990, 48,808 | 49,478, 49,755, 49,728 |
| | Failed transfers | 140,473, 44,843, 10,302 | 3,224, 234, 1 |
| | Commit p50, ms | 255, 83, 83 | 68, 60, 59 |
| | Commit p99, ms | 2,968, 1,428, 616 | 553, 475, 418 |
| `--nodes 60 --rate 20000 --duration 5s` | Transfer p50, ms | 55, 53, 53 | 54, 53, 52 |
| | Transfer p99, ms | 80, 71, 73 | 72, 70, 69 |
| | CPU per transfer, µs | 865, 731, 732 | 737, 663, 609 |
| `--groups 20000 --rate 0 --duration 5s` | Transfers/s | 14,187, 15,319, 17,788 | 32,279, 32,594, 40,582 |
| | Memory, MiB | 481, 471, 484 | 708, 711, 726 |
| `--nodes 3 --rate 0 --duration 5s --accounts 100000` under `taskset -c 0-1` | Transfers/s | 10,983, 14,802, 14,578 | 14,590, 17,538, 16,750 |
| | Memory, MiB | 319, 383, 367 | 316, 569, 558 |
| | Duration of the whole command, s | 9, 9, 9 | 12, 14, 16 |

Neither throughput nor transfer latency regressed. Memory rose, and on two cores the command takes 3 to 7 s longer outside
the measured time; that cause was not investigated.

## The first run on a fresh machine

| Commit | Flags | Committed/s | Transfer p99, ms | Failed transfers | Stolen cores |
|---|---|--:|--:|--:|--:|
| 53e59e9 | `--rate 0 --duration 10s` | 100,494 | 51 | 0 | 1.46 |
| b636d43 | `--rate 50000 --duration 10s` | 23,836 | 5,001 | 261,882 | 10.46 |
| | Then `--rate 0 --duration 15s` | 72,811 | 116 | 0 | 7.37 |
| 98d1d2f | `--rate 50000 --duration 20s` | 49,828 | 32 | 0 | 1.60 |
| | Then `--rate 0 --duration 25s` | 118,662 | 45 | 0 | 0.51 |
| 98d1d2f | `--rate 50000 --duration 20s` | 49,917 | 13 | 0 | 0.12 |
| | Then `--rate 0 --duration 15s` | 130,399 | 39 | 0 | 0.13 |
| | Then `--rate 50000 --duration 16s`, which counted allocations | 49,870 | 16 | 0 | 0.48 |

Between b636d43 and 98d1d2f, 99c4e4b added the fallback to small pages after a slow huge-page fault. Each first run had
its own machine, so these runs do not separate that change from the hosts' load.

## Open findings at 98d1d2f

- In all three 60-second runs, seconds 0 to 10 and 30 to 40 are slow: their median per-second p99 is 8.6 to 10.5 ms,
  against 6.1 to 7.7 ms in 11 of the 12 other windows.
- The 180-second run with a 1-minute retention failed 258,015 transfers, and its p99 was the timeout between seconds 80 and
  110. It was not profiled, and neither the default retention nor 9d3c639 ran that long. Garbage collection, compaction
  and the shared disk are therefore all possible causes.
- At 200 transfers/s the nodes use 10 cores, against about 3 at 9d3c639, for a commit p50 of R + 0.56 ms instead of R + 0.9.

## Is the collapse with a short retention new?

The test was inconclusive. `bench --local --nodes 3 --rate 16700 --accounts 333000 --duration 140s` gives a node the same share
of the load. Each run had its own 8-core virtual machine, and all were near saturation, with a p50 of 13 to 131 ms.

| Code | Retention | Failed transfers | Peak memory per node, MiB |
|---|---|---|---|
| 9d3c639 | Default | 44,024; 316,161 | 1,738; 1,911 |
| 9d3c639 | 1 minute | 577; 116,290 | 2,492; 2,540 |
| 3f59f2b | Default | 6,587; 49,856 | 1,131; 1,295 |
| 3f59f2b | 1 minute | 114,203; 289,362 | 2,188; 2,073 |

Every ledger was right. The short retention adds 0.6 to 1 GiB in both versions, and both runs of the new code failed more with it.
The next step is a CPU and heap profile of seconds 80 to 110 on 32 cores.
