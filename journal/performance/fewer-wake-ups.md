# Fewer wake-ups on shared cores

## Problem

Sending, receiving, polling, spinning and Go's scheduler took 8.7 of 26 busy cores with 60 nodes on one machine, where latency follows the busy cores. A wake-up costs
tens of microseconds in a virtual machine, partly in the sender's system call.

## Options

Each cell is one memory-backed run of 4 s, as p50 / p99 in ms, with the [new controller](pacing-by-queueing.md). Single runs resolve about 20% of a p99, so only larger
differences, and the cores, are results. The runs of 15 nodes had 4 cores of a busy Intel Xeon machine and 3,000 transfers/s; the others had 32 AMD EPYC cores.

| Change | Setting | Without | With | Kept |
|---|---|---|---|---|
| A delayed frame does not wake a loop that wakes before it is due | 15 nodes | 6.3 / 15.1 | 4.9 / 12.2 | Yes |
| | 60 nodes, 50,000/s, 0.6 and 1.5 stolen cores | 12.8 / 24.2 | 14.8 / 30.3 | |
| A log on tmpfs is written by the loop, like one on a disk | 15 nodes | 6.8 / 17.5 | 6.3 / 15.1 | Yes |
| No spin of 50 µs on a shared core | 24 nodes, 20,000/s | 3.4 / 6.9, 20.6 cores | 3.6 / 6.3, 18.2 cores | Yes |
| | 60 nodes, 10,000/s | 5.0 / 9.2 | 4.6 / 8.2 | |
| No periodic polling under a shortage | 60 nodes, 50,000/s | 12.8 / 24.2 | 14.0 / 32.4 | No |
| Periodic polling only after a batch of events | The same | | 12.0 / 24.4 | No |
| The same also for loops that are not busy, with 250 and 500 µs | The same | | 12.3 / 27.8 and 12.5 / 23.2 | No |
| A time slice of 200 µs for the loops | The same | | 11.7 / 27.0; the generator's share of the p99 rose to 9 ms | No |
| One more check for events after a batch, before the periodic sleep | The same, a later commit, two runs | 11.7 / 21.1 and 10.9 / 19.1 | 9.6 / 19.2 and 9.5 / 19.7, with 1.2 more cores | Yes |
| The Go client always leaves a request to its sender goroutine | The same | | 10.7 / 19.0 and 10.9 / 19.7 | No |

**The first two changes help only local clusters.** They remove costs that a real deployment never had. An injected delay woke the receiver when the frame was sent and again when it was due,
and tmpfs passed each write to a goroutine. Neither shortens the delay, and memory-backed figures of earlier commits include that hand-off.

A poller keeps a second epoll set without the delayed sockets, and sleeps on it if its next wake-up is within the delay of its last check. The trap was the estimate of the sender's
clock, which rises by a drift allowance until a frame is read promptly. Frames that are always read late would have lengthened their own delay, so only lateness
before the sleep now counts.

## What remains

One profile of 60 memory-backed nodes at 50,000/s, with the kept changes except the last. It classifies differently from the profile of the problem, so the totals are not comparable.

| Part | Cores | Part | Cores |
|---|--:|---|--:|
| The loops' `sendto` | 4.0 | Handling events | 5.6 |
| Their `recvfrom` | 1.5 | Apply | 2.9 |
| Checksums, the delay line and dispatch | 1.6 | Other work of the loops | 2.8 |
| Polling, timers and sleeps | 1.2 | The store's background work | 0.8 |
| Go's scheduler and futexes | 1.1 | The generator | 2.6 |
| The log's writes and other system calls of the loops | 0.9 | Idle | 4.7 |

**Messaging was not cut:** its rows still add up to 9.4 cores, because the controller spends what the changes save on a shorter interval. No function has over 2% apart from the
kernel's wake-ups and `memmove`. Most of `sendto` is the TCP of both ends, which loopback runs in the sender, so batching system calls with io_uring would save little. Only fewer frames would help.
