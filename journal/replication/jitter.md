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
and the round trip do not depend on the role at all. They also stay high on a paused node that has become idle.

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

On an otherwise idle 32-core virtual machine, 9 memory-backed nodes ran 20,000 transfers/s. One was stopped and continued by signals in equal slices. Cells are the median of the p99 of ten seconds
in ms, from about 5 s into the fault, with one value per run. The builds alternated, and no transfer failed.

| Slice | v0.1.2 | With the detector |
|---|--:|--:|
| No fault | Not run | 9.4, 9.0, 8.0 |
| 5 ms | Not run | 8.0 |
| 10 ms | 19.3, 18.0, 17.9 | 9.5, 8.9, 9.2 |
| 25 ms | Not run | 9.9 |

The second build also has cheaper lease moves and other changes of this release. In three runs of 60 nodes on disk at 50,000/s for 25 s, with 23 cores busy, no node became degraded and no lease moved. On a machine whose other
work left them 10 cores, unevenly, 10 nodes became degraded in 40 s and 78 leases moved. That cluster was overloaded throughout, and the effect of the moves was not measured.

In the simulation, 15 nodes run transfers while one runs for half of the time (`TestTransferLatencyBesideANodeThatRunsHalfOfTheTime`). The steady p99 is 5.3 ms. The first build measured:

| Role | Slice | p99 in the first second | p99 from 3.5 s |
|---|--:|--:|--:|
| Leader | 5, 10, 25 ms | 9.0, 13.4, 27.9 | 10.0, 4.7, 4.9 |
| Follower | 5, 10, 25 ms | 8.2, 10.0, 7.8 | 4.7, 4.6, 5.1 |
| Coordinator | 5, 10, 25 ms | 8.5, 13.1, 25.7 | 4.7, 4.7, 5.0 |

The first cell includes the end of a late detection: slices of 5 ms are close to the limit, and in phase with the heartbeats.

**A changing tenth.** One or two of those 15 nodes pause at random for 30 s, with gaps of up to twice the longest pause, and the choice changes after each phase. Cells are v0.1.2 and then the detector without the shards' lag.

| Pauses | Phase | p90 in ms | p99 in ms | Leaders elected |
|---|--:|--:|--:|--:|
| 20 to 200 ms | 0.5 s | 67, 67 | 169, 170 | 19, 43 |
| | 3 s | 5.6, 5.6 | 140, 138 | 52, 58 |
| | 10 s | 4.4, 4.4 | 6.2, 5.7 | 12, 12 |
| 5 to 30 ms | 0.5 s | 15, 15 | 30, 30 | 0, 41 |
| | 3 s | 15, 11 | 30, 28 | 0, 48 |
| | 10 s | 17, 4.6 | 30, 23 | 0, 18 |

**The p99 gains almost nothing there.** Long pauses already made a node slow, and a detector helps the p99 only if the fault lasts about a hundred times its reaction. The moves that came too late cost nothing visible.

## Wrong guesses

- **That the control loop shows a starved node.** Three real nodes had a core each, with 3, 3 and 20 busy processes, at 500 transfers/s. The starved node's control loop woke 4.0 ms late at the p90, against 1.7 and 2.8 on its
  peers, because the kernel favors light threads. Its shards waited 19.5 ms, against 2.1 and 2.4. It kept its leases for most of 40 s, at a p99 of 41 to 125 ms. The shards' lag beyond their standing delay now counts too, but only on a node that
  leads or has given up its leases: a coordinator's load would move to a node whose reports it does not get. The node then lost its leases after 3 s, and the p99 fell to about 20 ms.
- **That one period suits both inputs.** With 400 ms, slices of 5 ms took 3.5 s to detect. With 200 ms they did too, because a period then often has no long sample.
- **That clients can treat such a node like a slow one.** The Go client closed its connection if any call was in progress 400 ms after the report, which aborts open transactions on a node that responds within milliseconds. It now
  does so only once a call has been outstanding for that long.

## Costs and limits

- Detection takes 2 to 4 s, and a shorter fault moves nothing.
- **A starved node can look healthy once it is idle,** because its shards are then light threads too. The node beside 20 busy processes got its leases back twice in 40 s, for about 3 s each.
  A recovery at 50% of the limit instead of 75% changed nothing. It now [tests a busy thread](../bugs/replication/starved-node-regains-its-leases.md) before it recovers.
- **A leader's own backlog counted as jitter,** and the moves [sustained that backlog](../bugs/replication/lease-moves-sustain-a-backlog.md). The congestion delay now raises the limit.
- On 60 noisy machines, one triple moved its leases four times in 7 s. The logs show no defect of the backoff: two of its nodes each had their first episode, which began within 50 ms
  of each other. They recovered after 5.2 and 9.2 s, and the leases presumably followed each change. A third episode of 18 s elsewhere recurred after 6 s.
- Unrelated jitter of a replica counts as the node's load [only if it covers the whole trial move](../bugs/replication/peer-jitter-counts-as-load.md), and the node's own jitter ends at the same time.
- A node near the limit can give up and regain its leases several times a minute, if each recovery lasts longer than 15 s. Beside 1, 2 and 12 busy processes, the second node did so twice in 40 s.
- A get whose local follower pauses is repeated with the leader's own confirmation, which takes up to three round trips instead of one. A relay is chosen by its response, not by its jitter. Neither was measured.
- If both other replicas pause, a healthy node's best link varies as much as the better of them. It is then not preferred to that one, and each of its commits would wait for one of them anyway.
