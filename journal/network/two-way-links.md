# Two-way links and the waits of a large cluster

## Problem

At bde6184, 60 machines peaked at 232,000 transfers/s with 13,000 packets/s per node, a third of them pure TCP acknowledgements. At
50,000/s their p50 was 18 ms, and 19 ms on one machine, where the skeleton had 12 and 8.

## Method

`experiments/network.patch` (last in commit 92f74ce) adds histograms of each hop, counts each frame under the message that made it due, and
switches between variants every 4 s within one run. The first second of each turn is dropped. Turns share the host's noise, which separate runs
did not, but they also share its backlog, so a bad turn spoils the next. A cell with several values has one per turn. Times are in ms.

## One connection for both directions

Simultaneous dials had three candidate solutions:

| Option | Reading |
|---|---|
| Only the lower node ID dials | It cannot reach a peer that has moved to another address, or that it does not know yet |
| Keep both, and move the higher node's frames to the lower's connection | Frames overtake each other at the switch, which makes Raft probe |
| **Decide in the handshake** | The lower node refuses while its own dial awaits a verdict, and the higher one waits for that refusal. No frame moves |

The old stall detection relied on the reverse direction being empty. A report can now wait behind 80 MiB of frames, so any received byte counts as
progress. A stall in one direction is then noticed by the side that hears nothing.

I expected the acknowledgements to disappear. They did not, because Linux acknowledges every second small segment that gets no response, whatever
`TCP_QUICKACK` says. Pure acknowledgements per frame on loopback, for frames of 200 to 3,000 bytes every 3 ms:

| Pattern | Acknowledgements |
|---|--:|
| One-way, default | 1.00 |
| One-way, forcing one for every fourth frame, as before | 0.50 |
| One-way, only leaving quick mode at every eighth frame, as now | 0.50 |
| The same, leaving a byte unread so that the read sends none | 0.43 to 0.47 |
| A response to every third frame; second; every frame | 0.33; 0.50; **0** |

So the old "every fourth" had never been true, and only strict alternation saves them all. On 18 local nodes at 4,000 transfers/s, their share of
all segments fell from 31 to 23%, in one run each. The rest of this entry is about making links alternate.

## Results wait for the next batch

At the peak every node coordinates, so every link has a batch per interval in each direction, and a result can wait for it. The rows are a closed
loop on 24 machines of 4 cores, 22 of them with 700 clients:

| Variant | Transfers/s, thousands | p50 | Frames/s | Busy cores |
|---|---|--:|--:|--:|
| Before: 8 ms | 117, 113, 113 | 125 | 142,000 | 65 |
| 32 ms | 129, 126, 127 | 112 | 81,000 | 64 |
| **32 ms, and results wait** | 126, 134, 140 | 106 | 58,000 | 61 |
| The same without direct acknowledgements, and with entries 16 ms apart | 124, 143, 127 | 106 | 53,000 | 60 |

With 350 clients on all 24 and the derived 8 ms, waiting results gave 111, 100 and 99 against 105, 98, 95 and 76, so the rule starts at 8 ms. A closed loop then
has a cycle of two intervals or more, and needs more clients. A frame costs about 100 µs in the two tunnels. A `Stale` message had its own frame
by mistake, 2,700/s, and now waits too.

The price is latency without saturation: 9 local nodes at 3,000 transfers/s with a fixed interval of 16 ms sent 19,500 instead of 29,000 segments/s, and their p50 rose
from 18 to 28, in one run each of bde6184 and 92f74ce.

**Not built:** the 24 machines chose 8 ms and would gain 15 to 20% from 16 or 32. A limit of twice the rounds' queueing for a thread that is 80% busy might
find that, but one slow node sets the interval of all its peers, and I had no run to check that side.

## Entries follow the batches

With a high fan-out, an entry left half an interval after its first command, and a whole interval after the previous entry. Any stray command moved that phase
later, and nothing moved it back. A thread now proposes when as many coordinators have sent their batch as in the recent intervals, and its timeout keeps the phase of the first batch.
On 24 machines at 20,000 transfers/s, with 6 coordinators and 4 ms:

| Variant | p50 | p99 | Wait for the entry, p50 / p90 | Syncs/s |
|---|---|---|---|--:|
| Before | 12.8, 13.6, 13.2, 13.6 | 25, 26, 36, 30 | 2.35 / 3.5 | 6,100 |
| **After the last batch** | 12.6, 12.6, 12.8 | 29, 32, 30 | 1.1 / 2.05 | 8,600 |
| The same with 2 ms | 11.8, 12.4, 12.4 | 29, 31, 32 | 0.5 / 1.15 | 15,600 |

The gain is less than the saved wait, because a transfer follows its slowest leaseholder, and that one usually waits for a late coordinator.

## Wake-ups on shared cores

I expected the CPU of wake-ups to matter with 60 nodes on one machine, and planned a second epoll set for frames that are not yet due. The trace counted only 55,000 to
65,000 wake-ups/s, a third of them early. But each hop took 3 to 7 ms at its 90th percentile, against under 1 at its median, while 7 cores were idle. The threads were waiting in run queues.
My explanation, which I did not confirm with a scheduler trace, is that a loopback write wakes its reader on the writer's core, and a loaded scheduler searches few others.

Nine nodes on 4 cores at 3,000 transfers/s, with a forced high fan-out and 4 ms, show the same waits. Other work disturbed those cores.

| Variant | p50 | Lateness of a batch, p90 |
|---|---|--:|
| Before | 20.8, 15.2, 17.2, 19.2 | 2.6 |
| No spinning | 17.6, 20.8, 15.6, 15.2, 23.6 | 2.4 |
| A time slice of 300 µs by `sched_setattr` | 24.8, 16.4, 18.0, 25.6 | 2.9 |
| A pause of 250 µs only within a burst of events | 23.6, 13.6, 18.0, 16.0 | 2.2 |
| **A busy loop sleeps on a timer of 250 µs only** | 18.0, 11.0, 11.8, 15.6 | 1.2 |
| The same with 500 µs | 19.6, 14.0, 13.2, 14.4 | 1.3 |
| A second run: before | 19.2, 21.6, 19.2, 20.8 | 3.4 |
| **The timer** | 16.0, 14.8, 12.6, 12.2 | 1.4 |

**The timer's gain is not confirmed with 60 nodes.** Their only comparison ran on a host that stole 5 to 6 of the 32 cores. Every variant collapsed and failed transfers: the turns committed 33,000,
33,000 and 32,000/s with the timer, and 44,000, 24,000 and 45,000/s without it. `--spin-time 50us` turns it off. In that collapse, half of all batches had an interval of 0.5 ms or less,
and heartbeats and pushes took 36,000 frames/s. The interval may be falling because a stalled thread sends few frames; that is not investigated.

## Frames that remain

With 60 nodes at 50,000 transfers/s and `--groups 20`, on a noisy host, by the message that made a frame due:

| Message | Frames/s |
|---|--:|
| Prepares | 44,000 |
| Results | 35,000 |
| Appends and their responses; direct acknowledgements to followers | 18,000; 8,000 |
| Leaders' copies of results, outcomes, decisions and resolutions that found no other frame | 17,000 |
| Heartbeats and their replies | 6,500 |
| Results of reads | 5,000 |
| Clients' requests and responses | 21,000 |

These were 161,000 with the rarer kinds, of 233,000 segments, so **pure acknowledgements are still 31% at this load**: a follower's results travel one way. If leaders
responded themselves whenever a round trip is shorter than the interval, every link would alternate, which by count saves a third of the packets and adds one hop. No run could resolve its effect on latency, so it is not built.

## The client's hop

On 9 local nodes at 50,000 transfers/s, with the trace's own cost:

| Step | p50 | p99 |
|---|--:|--:|
| The generator starts the transfer | 0.05 | 1.4 |
| The request reaches a loop | 0.1 | 1.0 |
| The response waits for its write | 0 | 0.15, before 0.2 |
| It reaches the client | 0.05 | 0.75 |
| The caller wakes | 0 | 0.55 |

Responses waited for the loop's pass of apply, and now leave before it. That saves about 0.05 ms here, which the transfers' latency cannot resolve.
On a host that stole 3 to 4 cores, four more processors for the generator gave a p99 of 38, 30 and 31 against 33, 20 and 42. Sending only from the client's sender goroutine gave 24, 22, 34
and 23, with less steal in its turns. Neither is a result.
