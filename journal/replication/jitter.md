# Leaving a node with jitter

## Problem

A transfer needs about a third of all leaders, so the slowest one sets the tail. The [slow-node detector](slow-nodes.md) needs a lag above 15 ms plus twice the
peers' peak. A leader that ran 10 ms of every 20 passed it and doubled the p99, and one with [packet loss](../bugs/network/packet-loss-is-not-detected.md) passed it too.

## Which lag is comparable

A temporary build logged every part of every lag sample, on 60 memory-backed nodes at 50,000 transfers/s on busy cores, and on 9 nodes at 20,000/s. Cells are p50 / p75 / p90 in ms, for a typical node.

| Node | Control loop's wake-up | Wait for a shard | Standing delay | Heartbeat's round trip |
|---|--:|--:|--:|--:|
| Of 60, a follower | 0.1 / 0.5 / 1.7 | 0.2 / 0.7 / 2.0 | 0 / 0 / 0 | 3.5 / 5.3 / 7.9 |
| Of 60, a leader | 0.1 / 0.5 / 1.7 | 0.7 / 2.1 / 4.2 | 0.2 / 0.5 / 1.1 | 3.7 / 5.5 / 8.0 |
| Of 60, a coordinator | 0.1 / 0.5 / 1.7 | 1.7 / 4.2 / 7.9 | 0.6 / 1.4 / 2.8 | 3.7 / 5.6 / 7.7 |
| Of 9, healthy | 0.1 / 0.1 / 0.1 | 0.1 / 0.2 / 0.2 | 0.1 / 0.1 / 0.1 | 2.4 / 2.6 / 3.1 |
| Of 9, running 5 ms of every 10 | 0.5 / 3.0 / 4.6 | 1.8 / 6.6 / 8.9 | 1.7 / 3.1 / 4.4 | 2.5 / 2.9 / 6.2 |

A healthy coordinator's shards lag as much as those of the faulty node, so a lower threshold on the existing lag would move the work of every busy node. The wake-up of the control loop
and the round trip do not depend on the role at all. They also stay high on a faulty node that has become idle.

## Decision

`liveness/jitter.go` has the rule. A node with jitter is *degraded*, like one with a slow disk: it transfers its leases, and the other follower takes its direct acknowledgements. It also tells
its clients. Unlike a slow node, it keeps its promises, and nobody recovers its transactions.

| Question | Rejected by reasoning | Built |
|---|---|---|
| The statistic | A median of the samples misses a node that runs half of the time. A mean or a peak follows one pause. A high quantile follows one long silence, which spans many heartbeats | The median of the maxima of 9 periods, of 300 ms for the loop and 400 ms for a link. An event must recur in 5 of them |
| The reference | The upper quartile of all peers, by which one noisy peer protects a starved leader | The better of the group's other replicas, among those that could take the lease |
| A delay that all nodes share | Comparing medians, where the first node to close its period finds itself alone | The reference is the peers' upper quartile, which rises two periods earlier and falls two later |
| Packet loss | The lower of both zones' waits at one instant, since losses on two links rarely coincide | The lower of the links' medians. An unanswered heartbeat counts by its age |
| Distance | The excess over the least round trip of the run, which takes a new route for a fault | The excess over twice the least round trip of the same period |
| A node's own load | An allowance for its standing delay. Pauses raise that too, as the last row shows, so it hides them | One trial move. If the jitter ends with the work, the node tolerates for 10 minutes what its queues explained or a replica gained |
| The report | A new field, which needs a finalized upgrade | An entry for the sender's own zone among the round trips, which earlier releases never look up. Their peak lag stands in for it |

## Results

In the simulation, 15 nodes run transfers while one runs for half of the time (`TestTransferLatencyBesideANodeThatRunsHalfOfTheTime`). The steady p99 is 5.3 ms.

| Role | Slice | p99 in the first second | p99 from 3.5 s |
|---|--:|--:|--:|
| Leader | 5, 10, 25 ms | 9.0, 13.4, 27.9 | 10.0, 4.7, 4.9 |
| Follower | 5, 10, 25 ms | 8.2, 10.0, 7.8 | 4.7, 4.6, 5.1 |
| Coordinator | 5, 10, 25 ms | 8.5, 13.1, 25.7 | 4.7, 4.7, 5.0 |

## Costs and limits

- Detection takes about 2 s, or 3 s for packet loss, and a shorter fault moves nothing.
- Jitter that stays on one shard's core does not delay the control loop, and is left to the slow-node detector.
- A Go client closes its connection to a degraded node if that still has calls after the silence timeout. An interactive transaction with a call in progress there is retried once.
- If both other replicas pause, a healthy node's best link varies as much as the better of them. It is then not preferred to that one, and each of its commits would wait for one of them anyway.
