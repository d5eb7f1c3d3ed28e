# The tail after v0.2.0

The work had three aims: amplify no stall, leave a slow leader early and cheaply, and write less. One of six targets was met in all three runs.
[docs/benchmarks.md](../../docs/benchmarks.md#the-main-job) has the commands. Each figure is from three runs that alternated with 17f167f2 (v0.1.1) on an otherwise idle machine of 32 cores, with PGO and default flags.

## Targets

| Measure | Commit | Result | 17f167f2 | Target | Verdict | Change |
|---|---|---|---|--:|---|---|
| p99 of 60 nodes over the skeleton's, 180 s | a7efe460 | 7.2, 14.8, 4.6 | 280 (5.4 stolen cores), 7.6, 11.3 | 2 | **Missed** | All below |
| The same on 9 nodes, 60 s | a98bd80c | 0.4, 3.1, 0.6 | 1.0, 2.6, 0.3 | 2 | **Missed** | |
| KB per transfer, 60 nodes | a7efe460 | 8.7, 8.9, 9.1 | 9.4, 10.4, 10.4 | 7 | **Missed** | [Packed entries](../storage/packed-entries.md), [flushes and merges](../storage/disk-traffic-of-60-nodes.md) |
| p99 over the time in syncs, in stalls of 1.2 s | 6b2ef410 | A collapse, 1.08, 1.13 | 45, 107, 96 | 1.3 | **Missed** in one run | [Shared stalls](shared-stalls.md) |
| The same at 300 MiB/s | 6b2ef410 | 1.02, 1.13, 1.60 | 1.64, 1.06, 5.23 | 1.3 | **Missed** in one run | |
| Median delay by a planned lease move, R | 6b2ef410 | 2.6, 2.7, 2.8 | 4.1, 4.1, 4.8 | 3 | Met | [Planned moves](../replication/planned-lease-moves.md) |
| p99 with a stuttering leader over that without | 6b2ef410 | 0.97, 1.29, 0.99 | 1.66, 1.85, 2.23 | 1.2 | **Missed** in one run | [Jitter](../replication/jitter.md) |

- The runs of 9 nodes were planned for 180 s, and shortened for lack of time. Their ratios below 1 come from the skeleton, whose six p99 figures were 4.0 to 47 ms. Against its best run, the new build has 2.1 to 3.5.
- The bytes are all writes of the machine, divided by the transfers of the measured time and the warm-up. They include the creation of the accounts.
- The old build's stall ratio overstates the gain. Its transfers waited out the stall in admission and routing, and the p99 fell only from about 1,470 to 1,300 ms.
- The lease move's median meets the target, but its p90 was 3.8 to 8.7 R and its maximum 5.0 to 12.3.

## The main job's runs

The skeleton's rows have its runs of 10 s after the newer build. R was 3.6 ms in the run that lost 5.4 cores, and otherwise 2.6 to 2.9. A fresh read's p50 on 9 nodes was 3.2, 3.2 and 3.4 ms.

| Nodes, D | Program | p50, ms | p99, ms (target twice the skeleton's) | p99.9, ms | Failed requests | KB written per transfer (target 7 on 60 nodes) | Stolen cores |
|---|---|---|---|---|---|---|---|
| 9, 60 s | a98bd80c | 4.7, 4.7, 5.0 | 8.5, **13.5**, 14.1 | 16, 26, 35 | 0 | 8.3, 8.3, 8.2 | 0, 0, 0.1 |
| | 17f167f2 | 4.7, 4.6, 5.2 | 14.4, 10.4, 14.2 | 40, 27, 23 | 0 | 9.0, 9.0, 8.6 | 0, 0, 0.2 |
| | Skeleton | 3.1, 3.2, 3.2 | 20.7, 4.3, 21.9 | 64, 17, 67 | | | |
| 60, 180 s | a7efe460 | 22.4, 19.7, 16.8 | **78.5, 170, 54.1** | 268, 245, 111 | 0 | **8.7, 8.9, 9.1** | 0.4, 0, 0 |
| | 17f167f2 | 502, 21.4, 20.4 | 5,001, 98.1, 130 | 5,001, 152, 303 | 727,988, 0, 0 | 9.4, 10.4, 10.4 | 5.4, 0, 0 |
| | Skeleton | 8.0, 8.2, 7.7 | 10.9, 11.5, 11.7 | 13, 16, 15 | | | |

## Stages

The new build's three runs, in ms. The script omits stages below 0.15 ms.

| Stage | 60 nodes, p50 | 60 nodes, p99 | 9 nodes, p50 | 9 nodes, p99 |
|---|---|---|---|---|
| Syncs of the leader and the follower | 6.6, 5.7, 5.1 | 38.8, 140.5, 35.6 | 1.2, 1.2, 1.2 | 2.7, 7.4, 7.1 |
| Network between nodes | 2.7, 2.6, 2.5 | 3.0, 3.4, 3.2 | 2.0, 2.0, 2.0 | 2.2, 2.5, 2.4 |
| Queues of the nodes | 4.4, 3.7, 3.1 | 8.4, 5.2, 2.8 | 0.3, 0.4, 0.5 | 0.6, 0.9, 1.2 |
| Pacing | 3.1, 2.6, 2.2 | 5.1, 9.7, 6.0 | 0.3, 0.3, 0.4 | 0.4, 0.9, 1.0 |
| Work | 2.9, 2.5, 1.9 | 8.5, 4.5, 2.2 | 0.3, 0.3, 0.5 | 0.4, 0.5, 0.9 |
| Client and generator | 2.8, 2.4, 2.0 | 15.1, 5.8, 4.2 | 0.3, 0.3, 0.3 | 2.0, 1.1, 1.6 |
| Admission and routing | 0 | 0.6, 0, 0 | 0 | 0 |

## What stands in the way

| Obstacle | Measurement |
|---|---|
| The shared disk | On 60 nodes, syncs are 49, 83 and 66% of the p99. They alone exceed the target of about 23 ms in every run. The run with 170 ms had no second above 119 ms before its last 10 s |
| The cores | A transfer takes 459 to 468 µs of CPU time, against 455 and 458 before, or 23 of 32 cores. The p50 of 17 to 22 ms is already near the p99's target |
| The bytes | They fell by 13 to 16%. [The rest](../storage/disk-traffic-of-60-nodes.md#what-stands-in-the-way) needs fewer syncs |
| A collapse after a shared stall | One run failed 176,948 transfers, and had a p99 of 5 s from its fourth second to its end. It started 84 elections, elected 33 leaders and shed 44,964 requests. The two other runs elected none. v0.1.1 later collapsed too, and [the cause was found](shared-stalls.md#the-collapse) |

A skeleton's run of 10 s samples the disk at another time than the run before it, and more briefly. A fairer bound would run as long.

## Earlier figures

These runs of 180 s alternated with ffcd78c, when the target was 1.5 times the skeleton's p99. The third run of 6e7ae247 lasted 5 minutes, and 9ba2d7a4 differs from it only in the continuous backup.

| Nodes | Program | p50, ms | p99, ms (target 1.5 times the skeleton's) | p99.9, ms | Failed requests | Stolen cores |
|--:|---|---|---|---|---|---|
| 9 | 6e7ae247 | 4.4, 4.8, 4.7 | **11.3, 14.8, 15.9** | 21, 41, 48 | 0 | 0 |
| | ffcd78c | 5.2, 5.0, 4.7 | 39.3, 33.9, 27.6 | 96, 64, 63 | 0 | 0 |
| | Skeleton | 3.4, 3.4, 3.3 | 4.2, 4.2, 4.0 | 5.9, 7.7, 5.7 | | |
| 60 | 9ba2d7a4 | 26.1, 22.1, 20.5 | **509, 122, 278** | 698, 208, 499 | 0 | 0.2, 0.1, 0 |
| | ffcd78c | 25.8, 24.6, 23.6 | 391, 850, 360 | 814, 5,001, 548 | 266, 10,955, 0 | 0.6, 0.1, 0.2 |
| | Skeleton | 7.9, 7.8, 8.1 | 10.6, 16.0, 11.3 | 14, 26, 14 | | |
