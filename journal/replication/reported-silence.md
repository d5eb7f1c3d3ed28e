# Two zones' reports of silence declare a failure

## Problem

A [refused dial](refused-dial-ends-a-promise.md) ends a promise early, but Linux frees a process's memory before it closes its sockets: 90 ms plus 55 ms per GB. A node of 16 to 32 GB
therefore failed over after 400 ms, like one that is paused or has lost power. Its clients waited as long, and then paid for the backlog too: 872 ms for a paused zone at 50,000/s.

## Options

| Option | Verdict |
|---|---|
| Memory in huge pages | Shortens the exit, but leaves the fixed 90 ms, and depends on the host's settings |
| Two threads that each own a connection in a private file table. Only one thread frees the memory, so the other closes at once | Not built. It needs a connection per peer and client, and a thread on which Go's runtime has no descriptors |
| A thread without files that exits last, so that all sockets close first | Not built. No documented call orders the exits, and the data directory's lock would end before the log's last write |
| A shorter promise | One follower's stall would step the clock, and a busy machine would hold elections all the time |
| **Reports of silence from both other zones** | Chosen. It also covers pauses, partitions and power losses, and runs in the simulation |

The declaration has the effect of a refused dial. `spec/lease` already lets a follower withdraw its promise at any moment, so the model needed no change.

## The rule

A peer reports a node that has sent no frame for 100 ms after a heartbeat, or for three times the greatest delay of a reply in the last 5 to 10 s. A cluster with frequent stalls thus falls back to 400 ms.
Time before the observer's own stall does not count, and a node that still hears the peer ignores the reports.

My first version counted from the last frame. That is 25 ms faster under load, but in an idle cluster the last frame can be 50 ms old, so a stall of 56 ms was a failure.

The reports go to all nodes, because routers and the leaseholders with the node's locks would each spend their own 250 ms. Frames pass the result on to clients, which would spend 400.

## Cost

A pause of 100 to 400 ms used to move nothing. It now costs an election, the node's open transactions, and a step of cluster time, within the same limit of 2 s as refused dials.
`TestLagWithoutAnOutlierMovesNoLease` had such a pause. It now has one of 99 ms, and the old one without reports. Three other tests of the timeouts behind the reports also hold them.

A leader can now resume deposed within its lease without any proxy. `TestResumedLeaderServesNoReadAndNoFailedCondition` showed its reply with a failed condition. That is no wrong answer, because a
coordinator confirms such a reply with a fresh read, as for a [frozen leader](../bugs/replication/frozen-leaseholder-serves-stale-reads.md).

During a move, a fourth replica can still hear a leader that two zones have reported. The campaign then started 300 ms too early, and its backoff had grown by the time that leader resigned.
`TestGroupElectsALeaderWhenItsOutgoingVoterHasTheLongestLog` exceeded its 1 s with 5 of 20 seeds, against none of 30 before. After a declared failure, the backoff now starts 400 ms later.

## Gain

In virtual time, at 1,000/s on 15 nodes, no transfer takes over 180 ms after a leaseholder's or a zone's power loss. Before, the slowest took 416 to 424 ms.

The slowest transfer in ms at 50,000/s on real processes, one run each, with phases of 4 s on 32 cores. The host was noisy: its CPUs waited 2 to 48 s per group of runs, most in the
first run of cead745a. bfe64c5f also has other changes that save CPU time, so **the gain is not that of this rule alone.**

| Fault | Nodes | cead745a | bfe64c5f | Target |
|---|--:|--:|--:|--:|
| A killed leaseholder | 9 | 438 | 159 | 250 |
| A paused leaseholder | 9 | | 179 | 700 |
| The same | 60 | 705 | 389 | 700 |
| A paused zone; its return | 60 | 942; 823 | 565; 272 | 700 |
| A killed zone; its restart | 60 | 483; 1,147 at 698f5d3f | **305; 586** | 250 |
| The longest read of a coordinator crash | 60 | 622 to 775 at 698f5d3f | 360, 417, 349, 340 | 700 |

A fifth coordinator crash was cut off by the time limit of my script. No node with much memory was killed: a pause stands in for it, because it never closes a socket.
By that measure, such a kill meets 250 ms on 9 nodes and **misses it on 60 that share 32 cores.** I did not trace those runs. A likely cause is that late replies on shared cores extend the timeout.

**The restart of a zone still misses its target.** The p99 of its seconds was 469, 432, 65 and 93 ms, against a steady 43. Nothing here changes [that cost](returning-zone.md).
