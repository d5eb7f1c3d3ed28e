# A refused dial ends a promise

## Problem

A killed leaseholder cost every transfer that touched it about 420 ms, although its machine reports the exit at once. The followers
waited for their promises to expire. [An earlier entry](failover-timeline.md) rejected using the signal, because a proxy can reset the connections of a
leaseholder that still serves reads. That objection ended when [fresh reads got a lease query](../bugs/replication/frozen-leaseholder-serves-stale-reads.md): a leader that
is deposed early is in the same state as one that was frozen with its clock.

## Model first

`spec/lease` got a step in which a follower withdraws its promise while the leader still relies on it. Two leases then overlap, so the model checks what
responses need instead: no fresh read after a successor's election, and a successor's clock above every read of an earlier term. The second property had
to become stricter. It compared the successor's current clock, but a deposed leader can now serve a read after the successor's first write, so the clock
at the election counts. Both hold in 5.7 million states, and fail without the lease query, the epoch or the step to the ceiling.

## The signal

| Option | Verdict |
|---|---|
| Any end of a connection | The transport itself replaces stalled connections, and proxies reset idle ones. Each would step the clock |
| **A dial of the heartbeat lane that is refused, reset or closed in the handshake** | One more round trip. The last two cover a proxy without a backend |
| A shorter silence for everyone | Safe too, but every stall of a loaded machine would cause elections |

A heartbeat says whether its sender leads any group, so the exit of a follower, or of a node that has [shut down](shutdown-transfers-leases.md), steps no clock.

## The step of the clock

A follower must pass the ceiling that it granted, which is 450 ms ahead. Every other lease has about the same ceiling, and each frame spreads the step.

| Option | Verdict |
|---|---|
| One step at once | By the constants, all leases of the cluster lapse until their next heartbeat, and redirect all their calls. Not built |
| No ceilings: confirm each read at a recent timestamp | No step at all, but a round trip more for validations and second reads. Not built |
| A clock that runs five times as fast until it is there | 90 ms. Not built |
| **Two halves 25 ms apart, and a node that sees a step renews at once** | No other lease lapses, at any phase of the heartbeats and syncs (`liveness/refusal_test.go`) |

If the leader has missed two heartbeats, the other ceilings are that far ahead already, so the promise ends at once. My first version sent the extra heartbeats only
to peers that were not suspected. A live leader then missed the step, and a false refusal started an election. Now it renews in time, and nothing moves.

Cluster time recovers by only 1%, so a flapping proxy could drive it ahead without end. A budget per node would multiply with the nodes. The lead over
wall time is common to all, so above 2 s the signal is ignored. About four kills of leaseholders within a minute are therefore fast, and then one per 45 s.
The step also shortens the timeouts of the transactions in flight by up to 450 ms, as a quick restart always did.

## Recovery

A leaseholder looked at a lock only after 50 ms, at a record without locks after 300 ms, and then gave the record's leaseholder 200 ms. A refusing coordinator's
transactions now skip the first two waits. The third keeps 3,000 old transactions from costing a request per group, so only those skip it that are
younger than it and have a waiter: their record may never have been sent. This part was not measured by itself.

## Gain

The slowest transfer in virtual time, at 1,000/s on 15 nodes: 50 to 56 ms after a killed leaseholder or zone. After a power loss, which sends no signal, it is 416 to 424 ms.

On real processes at 50,000/s, one run each, on 32 quiet cores:

| Killed | Before, at earlier commits | After |
|---|--:|--:|
| A leaseholder of 60 nodes | 635 | 215; 222 on a noisy host |
| A leaseholder of 9 nodes | | **338** |
| A zone of 20 nodes | 627 to 918 | **483, 403** |

**The target of 250 ms is met only in the first row.** I had assumed that the reset follows the kill at once. But Linux frees a process's memory before it closes its
files. From SIGKILL to the end of a connection, on a busy machine:

| Node | Resident | ms |
|---|--:|--:|
| Not initialized, so without a log | 76 MB | 3, 4, 6 |
| Nearly idle | 82 MB | 91, 93, 97 |
| After load | 970 MB | 136, 137, 163 |

The fixed 90 ms are probably the end of the log's AIO context, which waits for RCU grace periods. At 55 ms per GB, **a node of about 6 GB in small pages gains
nothing**, and failed over after 400 ms until [silence was reported](reported-silence.md). The rest of each figure is the backlog, which drains slowly because three quarters of the cores are busy anyway.

A helper process that shares the address space could close the sockets first. It was not built: it needs a raw `clone` in assembly, and the lock of the data directory would
outlive the process that a supervisor waits for. The out-of-memory killer and a kill of the control group would end the helper too.
