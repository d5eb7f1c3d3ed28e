# Pacing by measured queueing

## Problem

Four rules chose the batch interval: one by a loop's busy time, one by a fixed frame rate, one for a shortage of CPU and one for saturation. The frame
rate was tuned for a tunnel and for shared cores. So 60 nodes at 10,000 transfers/s waited 4 ms per batch with half of the cores idle, and the
[trace](latency-attribution.md) attributed 3.3 ms of their median of 7.8 to pacing. The rules also missed the opposite case: 15 nodes on 4 saturated cores kept an interval of about 1 ms.

## Design

An interval I adds about I to a transaction, and shortens the queue q at each of its hops. If q falls as 1/I, the sum is least where I is a fixed multiple
of q. So the controller sets I = 3q, rounded down to a power of two. That is negative feedback, and needs no knowledge of the machine or the network.

| Signal | Verdict |
|---|---|
| The thread's run-queue time, from `/proc` | Not built. It misses the loop's own backlog and the host's steal, exists only on Linux, and a goroutine changes threads |
| Wall time against CPU time of a batch | The old rule for a shortage. It sees only a preemption within a batch, and not the wait for a wake-up |
| The time from a frame's arrival to its handling | Chosen. Tracing already measures it, and it includes all of the above |
| The excess of a round of consensus over the fastest one | Kept as a second sample, for the queues of disks and networks |
| The highest interval among the peers | The old rule. One slow node set the interval of the whole cluster. The upper quartile of their queueing replaces it |

I feared positive feedback, since a longer interval makes longer bursts, in which frames queue. It did not appear up to a factor of 8, at 25 of 32 busy cores.

Frames hardly queue in virtual time, so the simulation would never pace. Its seeds now fix the interval at 0 to 8 ms, and `commitbench` at 250 µs.

## Measurements

One run of 4 s per cell, after 2.5 s of warm-up, on a 32-core AMD EPYC virtual machine. Cells are the transfer's p50 / p99 in ms. The parent is f4d98448.
All are memory-backed unless stated. The new column includes the [changes to wake-ups](fewer-wake-ups.md), and its limit was 1 ms per peer.

| Setting | Parent | Factor 4 | Factor 2 | Factor 8 | Node cores, parent and factor 4 |
|---|---|---|---|---|---|
| 60 nodes, 10,000/s | 7.8 / 12.3 | 5.0 / 9.2 | 4.3 / 7.8 | | 14.8, 23.8 |
| 24 nodes, 20,000/s | 5.2 / 8.7 | 3.4 / 6.9 | | | 16.7, 20.6 |
| 60 nodes, 50,000/s | 11.5 / 21.2 | 10.3 / 20.2 | | | 22.4, 24.2 |
| The same with 0.6 to 1.5 stolen cores | 42.3 / 483 | 14.8 / 30.3 | 13.1 / 33.5 | 13.9 / 32.4 | 24.2, 22.1 |
| The same on disk | 15.8 / 31.9 | 15.3 / 28.9 | | | 22.6, 23.5 |
| 9 nodes, 50,000/s | 4.4 / 11.7 | 4.1 / 13.5 | | | 22.7, 20.6 |
| The same with up to 0.5 stolen cores | 5.1 / 23.6 | 4.4 / 19.7 | 4.6 / 13.9 | 4.3 / 14.3 | 22.8, 20.7 |
| The same on disk | 5.5 / 16.1 | 5.5 / 15.9 | 5.3 / 20.2 | 6.4 / 15.8 | 21.0, 21.2 |

The controller by itself, without the other changes, took 15 nodes on 4 cores at 3,000/s from 9.3 / 24.2 to 6.8 / 17.5.

- The result hardly depends on the factor, as the model predicts near its optimum. I chose 3. On a later commit, 60 nodes at 10,000/s had 4.8 / 8.4 with 3, 4.8 / 9.1 with 2 and 4.5 / 8.8 with 1.
- The gain is where cores are spare, and **it costs those cores**: 9 more for 60 nodes at 10,000/s. `--batch-interval` buys them back.
- At 50,000/s the p99 consists of stalls, which pacing does not change.
- The peak of 9 nodes was 122,800/s for the parent, 113,200 with a limit of 8 ms and 124,900 with 1 ms. With few peers a long interval saves few frames and idles a
  closed loop, so the limit again grows with the square of the peers.

## The controller by itself

The old rule chose 4 ms for 60 nodes at 10,000 transfers/s, and `--batch-interval` selects that with no other difference. Three alternating memory-backed runs of 4 s at 9ba2d7a4, with 200,000 accounts:

| Interval | p50, ms | p99, ms | Fresh read p50, ms | CPU per transfer, µs |
|---|---|---|---|---|
| 4 ms | 7.2, 7.2, 7.1 | 10.8, 10.2, 10.0 | 7.8, 7.6, 7.7 | 1,173, 1,136, 1,109 |
| The controller's | 4.7, 4.5, 4.4 | 8.8, 8.0, 7.8 | 4.0, 3.8, 3.8 | 2,333, 2,350, 2,351 |

It gains 2.6 ms of the p50 and 2.1 of the p99, for twice the CPU time. On 60 separate machines with starved cores, a fixed interval of 1 ms was no better than the controller in two pairs of runs.

## Runs of 3 minutes

The figures of the main job came from runs of at most 14 s, too short for steady merges. These runs compare whole commits, not the controller alone.

`parakv bench --local --nodes 9 --rate 50000 --duration 180s --json`, on disk, after one unrecorded run of 20 s. No transfer or read failed, and no check found a violation.
The vCPU wait is the total time that the machine's 32 cores waited for the host in a run of about 210 s, so the host was quiet.

| Run | Commit | R, ms | p50, ms | p99, ms | p99.9, ms | Maximum, ms | Fresh read p50, ms | CPU per transfer, µs | vCPU wait, s |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | ffcd78c | 2.6 | 5.1 | 25.5 | 42 | 89 | 5.7 | 424 | 7.83 |
| 2 | 74656921 | 2.5 | 5.0 | **41.2** | 91 | 183 | 3.5 | 415 | 1.64 |
| 3 | ffcd78c | 2.5 | 5.0 | 42.4 | 69 | 176 | 5.7 | 414 | 1.18 |
| 4 | 74656921 | 2.5 | 5.1 | **36.2** | 67 | 101 | 3.6 | 412 | 1.50 |
| 5 | ffcd78c | 2.5 | 5.0 | 42.1 | 87 | 249 | 5.7 | 415 | 1.29 |
| 6 | 74656921 | 2.6 | 5.2 | **44.9** | 113 | 203 | 3.6 | 412 | 1.65 |

The quiet run of 14 s had a p99 of 8.9 ms, a quarter to a fifth of these. The median p99 is 41.2 ms against 42.1 for ffcd78c, inside its range, and the best run is of ffcd78c.
The median p99.9 is worse, 91 against 69 ms, with overlapping ranges. Only the fresh read gained. The cause of the tail was not measured: merges, garbage collection and the shared disk's throttling are candidates.
