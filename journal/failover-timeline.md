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

Rejected by reasoning: ending promises early when a connection is refused or reset. A proxy can reset it while the leaseholder still serves reads.
