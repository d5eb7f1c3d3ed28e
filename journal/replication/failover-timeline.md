# Where a failover's time goes

## Problem

A promise lasts 400 ms, but a killed zone of 60 machines delayed a transfer by 1.44 s, and a leader that ran 5 ms of every 205 ms by over 3 s.
Per-second percentiles could not say why.

## Method

`TestTransferLatencyAfterAFault` prints the latency by start time in virtual time, which counts only the protocol's waits. For real
processes, a throwaway patch logged every node's event counts and admission state each 50 ms, and each call above 150 ms. The real cluster was
21 nodes on virtual machines of 4 cores, with one generator per zone on three more.

In virtual time, a killed leaseholder or zone cost 420 to 444 ms. So **elections, re-send timers and recovery were not the cause,** against my guess
that 1.44 s was a failover plus the re-send interval of 1 s. No traced call waited for that interval.

## A killed zone

At bde6184 and 36,000 transfers/s:

| From the kill, ms | Events |
|---|---|
| 0 to 100 | Connections close. Clients move, and ask for the outcomes of their lost commits |
| 100 to 400 | Nearly every transfer touches a dead leaseholder. Windows fill, and 7,800 requests queue |
| 380 to 420 | Promises expire, and all 19 elections finish |
| 420 to 700 | The backlog drains at up to 118,000/s. The first transfers end after 450 ms |
| Until 800 | The last lost commits end |

A lost commit learns that it aborted only after the election. Its retry then joined the end of the queue, and by the code could fail once more as a
duplicate of its own first attempt's lock. It paid for the failover and for the whole backlog, and the backlog's share grows as the spare capacity shrinks.
The client now gives such a retry the priority of its first attempt, and a request with a priority goes ahead of first attempts.

Windows were not the limit: they had grown from 512 to 1,800 during the stall.

That did not end the misses. At 30,000/s, a kill after 35 s of load still took 1,296 ms, and 1,203 without the change. The elections were on time, but the
two followers that took over a triple's leases were also their zones' first coordinators. Each had about 5,000 requests waiting, the new leases and its follower
replicas on one thread, with 1,000 to 2,600 page faults per 100 ms. Its batches of events took up to 50 ms, while most followers were idle. The profile was flat.

Nothing reacted in time, because a stall looks like low load: a coordinator sends few calls, and its thread is idle. Both the load that clients
see and the split of the threads now count the backlog. Three alternating pairs at 30,000/s, with the two changes together:

| Version | Slowest transfer, ms | p50 of the first second | p99 of the first second | p99 of the next two |
|---|---|---|---|---|
| Before | 943, 791, 808 | 183, 136, 160 | 606, 589, 628 | 41 to 78 |
| The backlog counts as load | 774, 788, 687 | 64, 88, 67 | 547, 563, 531 | 32 to 46 |

The steady p99 was 26 to 43. These kills came after 9 s of load, and the one after 35 s was not repeated.

## A silent zone

After a power loss or a pause, a node suspects a peer 250 ms after it starts to watch it. A new leaseholder started to watch the coordinators of
its locks at its election, so a read of such a lock took 705 to 718 ms in virtual time. The options:

| Option | Verdict |
|---|---|
| Followers always watch the coordinators | Hundreds more links in the steady state |
| Recover every lock that predates the term and has a waiter | Aborts live transactions at each lease transfer |
| Followers watch their locks' coordinators once the leader is overdue | Leaves the routers, which also meet dead leaseholders one at a time |
| **Probe the whole zone once its replicas miss two heartbeats** | 407 to 517 ms |

The remaining steps of 50 ms were rounding: a timeout is a multiple of the heartbeat interval, so a heartbeat that was 0.1 ms early added one.

## A leader that runs 5 ms of every 205

With 9 nodes on 6 cores at 8,000/s, the slowest transfer took 2,556 ms, although the leases had moved after 850.

| Wait | Change |
|---|---|
| Detection took three pauses | A sample above 100 ms and twice the limit counts twice, so two suffice unless the peers are noisy too |
| The transfer of a lease waited for the next probe, and so for another pause | It starts at the detection |
| Clients left their calls on the node for 400 ms more | They leave at once if it has also paused |
| The node's transactions queued on nearly empty accounts. Each got the lock in turn, and its waiter then waited 200 ms for the record's leaseholder to start a recovery. That one leaves a slow coordinator's transactions alone | A waiter asks at once |

Together they gave 905 ms in the same setting. In virtual time, the first two end the stall after about 460 ms instead of 820. The others were not measured apart.

**On separate machines this fault still misses 1 s.** In the six runs above, the slowest transfer took 971, 945 and 927 ms, and with the backlog's
changes 933, 1,014 and 1,081. Little queues in this fault, so those hardly apply. In a run with 21 s of load and three disk faults before it, it took 1,820 ms,
and 1,887 without any of the changes. The leases moved after about 620 ms: a node that is found slow at its second pause has no time to transfer them in that
run, and its last promise lasts until then. The successors then got 18,000 re-sent calls at once, and were saturated as after a killed zone. The control loop could save 200 ms by
returning its promises, which needs a rule in the lease model first.

Rejected by reasoning: ending promises early when a connection is refused or reset. A proxy can reset it while the leaseholder still serves reads.
[A later entry](refused-dial-ends-a-promise.md) does so after all.

## Two scenarios on one machine

`coordinator-crash` with 60 nodes was run on a 32-core machine whose host delivered only a third to a half of its cores, so the latencies say little.

| `--rate` | Longest read, ms | CPU time until 99% are recovered: nodes; generator, s | Failed requests; of those unsent |
|--:|--:|--:|--:|
| 10,000 | 684 | 11.0; 1.3 | 0; 0 |
| 25,000 | 1,966 | 17.6; 2.4 | 244,749; 184,641 |
| 50,000 | 1,059, 3,143 | 20.6, 19.5; 1.4, 1.9 | 510,839, 527,074; 486,879, 454,254 |

The generator has 6 to 12% of the CPU time, so it is not the cause. From 25,000/s the nodes were saturated before the crash, and fewer than 3,000 transactions
were stranded. A third of this scenario's requests are reads, scans and interactive transactions, so its rate is not comparable with that of transfers. In the second run at 50,000/s, the client rejected 215
readers because their node's queue was full, which fails the scenario. A profile of the recovery on 9 and on 30 nodes was flat.

A burst of 500 writes took 2.03 and 2.16 times as long as one of 12 on that machine, and raised other transfers' p99 by 5 and 20%. I expected that the client sends the burst
in many steps, each with its own entries. It sends about two. All 500 writes in one step saved only 3 to 9%, so that was not built. The cost is that 500 writes wake
all 60 processes on shared cores and one disk. With a similar program, the ratio was 1.2 to 1.3 for 15 local nodes, and 1.19 on 21 separate machines.
