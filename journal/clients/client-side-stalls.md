# Stalls on the client's side

## Problem

On 9 nodes at 50,000 transfers/s, the stages outside the nodes take 0.3 ms of the median and 3.5 ms of the p99. With the nodes' garbage [reduced](../performance/loop-stalls.md), they are its largest part.

## Causes

A throwaway patch matched each transfer above the p99 with the events during it, in the order of this table's columns. Each row is one run on 32 AMD EPYC cores.

| Run | The generator collects | The generator is late otherwise | A loop changes threads | A loop's batch exceeds 1.5 ms | The client's hop | Unexplained |
|---|--:|--:|--:|--:|--:|--:|
| 9 nodes, disk, 20 s | 10% | 19% | 4% | 50%, mostly in the first second | 5% | 12% |
| 9 nodes, memory, 12 s, with a yield every 4 ms and sends only by the sender goroutine | 16% | 34% | 12% | 10% | 23% | 4% |
| 24 nodes, memory, 20,000/s, 10 s | 0 | 24% | 3% | 53% | 10% | 10% |

I expected the generator's garbage collector to dominate, and it does not. A scheduler trace of 3 nodes on 4 cores showed the generator's threads runnable for 51 ms per second in waits above 1 ms,
behind long runs of the nodes' threads. That trace was not repeated on 32 cores.

Another run of the series, the first on its machine, **failed 6,840 transfers** with a p99 of 2.7 s, and its loops had 3,988 long batches. The first run on a fresh machine
is often slow, probably because the host has yet to back its memory. That was not confirmed.

## Attempts

| Change | Result | Kept |
|---|---|---|
| The client lists the keys of conditions only while a commit is ambiguous | Removes 190 of 475 bytes that the generator allocates per transfer | Yes |
| Reuse the decoded response | Not built. It would save under 100 bytes, because the caller keeps the stages and the ID | |
| A time slice of 6 ms for the nodes' other threads, so that a waking client preempts them | 3 nodes on 4 cores: the generator's share fell from 1.2 and 0.8 to 0.6 ms, and the p99 was 8.8 and 7.8 against 7.8 and 8.4 | No |
| The same for all their threads, on 9 nodes | 8.7 against 7.6 ms in the one pair with a quiet host | No |
| The same with `SCHED_BATCH`, 3 nodes | 9.0 and 8.9 ms | No |
| `SCHED_IDLE`, 3 nodes | The generator's share fell to 0.2 and 0.3 ms, and the p99 was 9.3 and 7.9. It could also starve a thread that a collection waits for | No |

So the client still allocates about 280 bytes per transfer together with the generator, and still wakes one goroutine per response.

A loop changes threads about twice a second outside collections, mostly when it renews its time slice: a timer or a queued goroutine runs first, and a woken thread takes the loop. Only a write
to the runtime's private scheduling tick would avoid that, which was not built.
