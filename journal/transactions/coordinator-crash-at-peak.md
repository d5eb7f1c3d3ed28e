# The coordinator crash at 50,000 requests/s

## Problem

`chaos --scenario coordinator-crash` on 60 nodes delayed reads by 0.9 to 1.6 s, and failed requests in two of three runs. The target is five runs
without a failure or a read above 700 ms.

## Method

A throwaway patch logged each process's CPU time and event counts every 100 ms, and the latencies by the time of their start.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| The queue of a nearly empty account refused transfers | The first failure at ffcd78c names `account/19` | None here: such adds are now [decided in batches](../../docs/design/transactions.md#adds) |
| 400 ms of silence before the election | | The [refused dial](../replication/refused-dial-ends-a-promise.md). 99% of the transactions are recovered after 370 to 576 ms, against 649 |
| The generator stalls the cluster | It took 4 to 10 cores, at a higher priority than the nodes. Its own 100 ms samples had gaps of up to 0.5 s | A ballast postpones its first garbage collection past the scenario, and it uses 8 processors instead of 32 |

I took the third for the marking of the growing history on all idle processors, but did not profile it at that rate. The requests, their arrivals and the
checks are unchanged. The three changes were not measured apart.

## Results

Five runs at 698f5d3f and one at ffcd78c, on 32 quiet cores, with `--duration 4s`. Only the newer scenario also reads the change feed.

| | ffcd78c | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|--:|
| Failed requests | 9 | 0 | 0 | 0 | 0 | 0 |
| Longest read, ms | 956 | **757** | **775** | 622 | 649 | 669 |
| Longest read of the stranded keys, ms | 730 | 520 | 775 | 496 | 500 | 585 |
| Longest write, ms | 1,919 | 1,074 | 1,885 | 1,111 | 1,016 | 1,206 |

**Two runs miss the target.** In the first, the election and all 3,070 recoveries start within 200 ms of the kill. The rest is queueing: 28 of 32 cores are busy before the
crash, and the slowest reads then already take 120 to 360 ms.

Two earlier runs, without the generator's change and with 1 to 3 cores stolen by the host, were saturated before the crash, and failed 182,779 and 220,025 requests.
So this scenario needs the whole machine.

## A run of 10 s

The documented run is again the one of the default duration. A trace per second showed that the crash no longer sets the longest read: the readers of the stranded keys wait for 0.2 to 0.4 s.
The longest requests came 16 s into the load, during the healing. There the commits fell by 10 to 40% for one second, the nodes' windows were at their idle size, and the generator took one or two more cores.
On 15 nodes, `GODEBUG=gctrace=1` showed its first collection at that time. The ballast was meant to last for 20 s, and a run of 4 s had ended before.

The generator's stall counts as the latency of its requests, and its interactive transactions hold their locks meanwhile. In v0.2.0's detector, the burst after it also counted as jitter.
Two changes followed: [the detector's](../bugs/replication/lease-moves-sustain-a-backlog.md), and a ballast for 25 s. The requests, their arrivals and the checks are unchanged.

These are all runs on a quiet machine of 32 cores, with PGO. The first two rows alternated and had the trace, and so did the last two without it.

| Build | Longest read, ms | Longest write, ms | Failed requests | Stolen cores |
|---|---|---|---|---|
| 51c4b614 | **1,199**, 689, 572 | 2,777, 1,810, 1,036 | 0 | 1.0, 0.1, 0.1 |
| The detector's fix, first version | 642, 580, 752 | 1,611, 1,255, 2,152 | 0 | 0.1, 0.1, 0 |
| The same, some commits later | **2,510, 1,564**, 583, 757, 624 | 5,002, 3,150, 1,492, 1,630, 1,491 | **2**, 0, 0, 0, 0 | 2.2, 0.1, 0, 0.2, 0 |
| With the larger ballast | 372, 459, 365, 280, 257 | 1,002, 1,129, 1,076, 666, 657 | 0 | 0.1, 0.1, 0.2, 0, 0 |

**So the scenario passes because of the generator's change.** The two failed runs had no trace. The first failed request began at 16.9 s, the time of the collection, and was refused by the queue of conflicting transactions.

## The release

Three alternating runs of 10 s, on a host that was contended during the first three of the six. The failures were not traced.

| Build | Longest read, ms | Failed requests | Seconds that the virtual CPUs waited for the host |
|---|---|---|---|
| 7fe148df (v0.2.0) | 6,819, 3,016, 722 | 156,346, 135, 0 | 43, 44, 3 |
| 9bd3fb8e (v0.2.1) | 5,017, 421, 279 | 70,541, 0, 0 | 151, 5, 1 |

## With the stored steps of failovers

Since f66111466, each failover changes the directory, also without an expiry rule. These are all runs of 49573068, with the documented command on 32 quiet cores.
None failed a request or found a violation, and the reads are in the range of the earlier quiet runs. No earlier build ran beside them, and no host was starved.

| | 1 | 2 | 3 |
|---|--:|--:|--:|
| Longest read, ms | 456 | 348 | 289 |
| Longest read of the stranded keys, ms | 388 | 341 | 206 |
| Longest write, ms | 1,193 | 1,085 | 492 |
| Recovery of 99% of the 3,070 transactions, ms | 351 | 255 | 238 |
| Stolen cores | 0.09 | 0.02 | 0 |
