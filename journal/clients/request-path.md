# The request path: generator, client and stream

**Problem.** Transfer latency includes the generator and the Go client, which started transfers 2.5 to 3.2 ms late at p99.
A node allocated 15 objects to decode a transfer, and more for closures.

## The node

A pooled `streamRequest` owns a batch's bytes, its decoded form and the node's state for it. Decoding 8 operations takes 0.84 µs and no
allocation, against 1.76 µs and 15 (`BenchmarkDecodeTransfer`, one run). Anything but a small batch without options goes to the generated
decoder, with which a fuzz test compares the fast one. Responses are encoded inside `Respond`, so the coordinator may reuse them.

A direct stream tells the client which nonces its own loop coordinates. Always following that hint would confine a process with one
connection to one loop, so it ends above 64 requests in progress. Its gain was not measured by itself.

## The client and the generator

`BenchmarkOverhead` runs the real generator against 9 fake nodes that respond after 3.5 ms. Added latency includes the fake nodes' own.
Runs last 2 s at 50,000/s, with 5 processors and `GOGC=400`, on a 32-core virtual machine. Each row adds to the one above.
One binary's p99 varied from 0.5 to 1.7 ms, so only the medians and the CPU times separate neighboring rows.

| Change | Added p50, ms | Added p99, ms | CPU, µs | Bytes allocated |
|---|---|---|---|---|
| Before | 0.23, 0.22, 0.21 | 1.75, 0.73, 0.89 | 79, 81, 79 | 1,010 |
| Requests with nearly equal deadlines share a context | 0.21 | 0.76 | 75 | 570 |
| Idle workers form a stack | 0.21 | 0.62 | 75 | 560 |
| Operation messages are released before the wait | 0.20 | 0.54 | 72 | 453 |
| The caller writes its frame, and buffers are released when sent | 0.20 | 1.69 | 71 | 397 |
| A guide table for the Zipf search | 0.20 | 0.84 | 72 | 400 |
| One dispatcher, which sleeps after 64 arrivals | 0.18 | 0.44 | 66 | 394 |
| A worker that finishes takes the next due arrival | 0.16 | 0.46 | 63 | 391 |
| Final, with a touched heap and a chunked log of reads | 0.17, 0.16, 0.18 | 0.59, 0.47, 0.55 | 65, 64, 66 | 310 |

The last row's bytes no longer include one 8 MB array. The goal of 0.4 ms is missed. Beside 9 real nodes the start lag at p99 was 0.7 to 2.5 ms,
and once 30 ms; the generator's threads waited for a core for 11 to 19% of their run time.

| Processors | At 200,000/s |
|---|---|
| 12, before | 336,839 transfers failed |
| 4 | 21 and 24 µs per transfer, saturated: added p50 6 and 326 ms, with 0 and 974 failures |
| 6 | 29 µs; p50 0.96 ms, p99 17 ms |
| 8, the default | 35 µs; p50 0.28 and 0.30 ms, p99 7 and 13 ms |

The old collapse fed itself: a backlog started thousands of workers, whose new stacks cost page faults and collections. The dispatcher now
waits in the network poller between bursts, so a backlog stays in the schedule, where it still counts as latency.

**CPU time depends on the processor count.** The same 50,000/s cost 20 µs per transfer on 1 processor (saturated), 50 on 3, 62 on 5 and 75 on 7. With spare
processors every request gets its own write, system calls take 37%, and the rest of the profile is flat, which suggests cache misses between cores.

## Settings without a gain

| Attempt | Result |
|---|---|
| A minimum dispatcher sleep of 5 or 100 µs instead of 25 | p99 0.49 and 0.61 ms, against 0.45 |
| No write by the caller | p50 0.24 against 0.22 ms |
| A raw `write`, hidden from the Go scheduler | The same p50 |
| A timer slack of 1 ns | 70 µs instead of 63 |
| A scheduler slice of 100 µs, beside real nodes | Start lag at p99 5.3 and 0.76 ms, against 2.5 and 0.67 |
| Touching the heap with one large block (afcb7f0) | Still 25,000 to 36,000 page faults in 5 s. With 8 KiB blocks: 874, but 21,000 in a run whose collection raised the heap goal |
