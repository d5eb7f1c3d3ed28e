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
