# Fair admission

**Problem.** Near or above the peak, a few coordinators stayed overloaded and failed most of their transfers, while the others had short queues.

**Cause.** At saturation the least window decides, because a loop's bounded batches keep the reported delay near 8 ms. It was the loop's throughput
times a latency, so any split of the capacity sustained itself. That latency was 20 ms for an overloaded loop and 100 ms for the others, which took its share.

**Why the checks missed it.** The model had one controller. It now has one per loop in front of a shared server.

## Options

Six modeled loops share 20,000 requests/s, and one of them starts 4 s early. The table has the lowest and highest rate 10 s later, at a round trip of 30 ms.

| Least window beyond one round, at rate r | Rates | Verdict |
|---|---|---|
| r × 100 ms, or r × 20 ms under overload | 1,257 to 12,965 | The old rule |
| r × 20 ms + min(256, 64 + r × 100 ms) | 3,287 to 3,371 | One loop with 80 ms of hidden latency and a foreign delay keeps only 22% of the capacity |
| The same with 40 to 60 ms | Passes the test | Latency under overload exceeds the model's limits |
| The same with 20 ms, and 32 added at each decrease | 3,287 to 3,545 | No gain |
| The same, and up to 80 ms more for a delay above the target | 3,211 to 3,879 | Sustains itself: latency doubles |
| 5.7 × √r | 3,057 to 3,716 | Too small at 8,000/s, and too large at 20,000/s |
| **The least of 64 + r × 140 ms, 256 + r × 40 ms and 512 + r × 10 ms** | Passes the test | Kept (c7f025b) |

A flag for overload of the whole cluster would also make the allowance common. It needs a field in every frame, and was not built.

## Machines

These runs used the second row, without the client's backlog limit. The kept rule allows 104 ms instead of 84 at their 4,000 requests/s per loop.
Nine machines of 4 cores had one generator each, with 2 s timeouts. Each figure is one run.

| Load | Old rule | Second row |
|---|---|---|
| 7,300/s each, just above the capacity, and a burst at two: commits/s per node | 2,963 to 7,093 | 5,431 to 6,736 |
| The same: commits/s of all | 48,287 | 56,026 |
| 1,200 clients each: commits/s of all | 82,764 | 77,748, and 80,739 with 70 ms |

An earlier pair of closed loops had about 74,000 (from seven generators) and 61,599. So a small window may cost these machines throughput, which favors the kept rule.

## Timeouts

The kept rule was chosen by the model, and was wrong for short timeouts: under overload it keeps about three times as many requests in progress as the old one.
On 32 idle cores, `chaos --scenario overload --duration 8s` at 4f25d4b committed 66, 54 and 55% of the peak, and 60, 57 and 57% with 1 s timeouts.
The second row at b77e0ee had 69, 81 and 88%, and 92, 102 and 93%, in runs of 5 s. Over 60 other commits lie between the two, and the loss with 5 s timeouts is not traced.

A loop whose started requests time out now returns to the old allowance of 20 ms for a while. Nine nodes on 8 shared cores, 80,000/s for 6 s with 1 s timeouts:

| Least window | Commits that timed out | Commits/s |
|---|---|---|
| The kept rule alone | 2,676; 3,529; 4,143 | 28,659 to 29,767 |
| + 20 ms for 1 s after 0.5% time out | 1,587; 436; 1,204 | 27,745 to 27,866 |
| **+ 20 ms for 5 s after 0.2% time out** | 830; 224; 1,399 | 29,084 to 30,599 |
| The old rule | 1,269; 251; 233 | 29,664 to 32,370 |

A loop with timeouts can lose its share to loops without them during those 5 s.

## Where overload loses throughput

Three nodes and the generator on virtual machines of 8 cores, as a fraction of the machine's mean closed loop of 768 clients. Each cell is the mean of 13 to 15
runs of 5 s, with a standard error of about 0.04.

| Variant, at three times the peak | 5 s timeout | 1 s timeout |
|---|--:|--:|
| Old rule | 0.94 | 1.02 |
| Old rule without the backlog limit | 0.90 | 1.07 |
| Second row, without that limit | 1.04 | 1.16 |
| The same with 50 ms | 0.98 | 1.07 |
| A target of 3 ms and 30% of the round time, without and with that limit | 1.04, 1.13 | 1.05, 1.13 |

Closed loops of 1,536 to 6,144 clients had 1.10 to 1.17, so the default closed loop is below those machines' peak.

**Rejections are not the cost.** `rejectRequest` takes at most 0.2% of a node's profile, because the generator and the client shed nine of ten excess
requests. The loss is spread out: collections rise from 0.5 to 4 to 6% of a node, the sweeps of old calls and locks from 0.4 to 2 to 5%, and the generator
from 29 to 34 to 46 µs per commit.

Three changes were tried for the first 2 s of an overload on 4 shared cores, eight runs each, against 13,900 commits/s:

| Change | Commits/s | Verdict |
|---|--:|---|
| No `is_queue_full` for a request with too little time left | 13,900 | No gain |
| The generator lowers its concurrency by at most half | 13,200 | No gain |
| A reserve of 1,024 retries instead of 16,384 | 15,400 | Not kept: that reserve carries bursts and failovers, in which no transfer may fail |
