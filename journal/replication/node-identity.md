# Node identity

## Problem

Two operator mistakes removed intact replicas.

- Three new nodes were started with the `--advertise` values of three live nodes. Each join retired the node at its
  address, and each retired node quarantined its data.
- A copy of a data directory, started at another address, registered that address and displaced its running original.

Both steps trusted a value that can be copied: the address in one case, the store ID in the other.

The checks missed this because none of them could express it. A simulated host has one address, one disk and at most one
process, and calls `RegisterNode` directly. `servertest` and `chaos` derive the advertised address from the listener. The
simulation's `retired_node_return` fault even required the quarantine, and was confined to one zone, where it is harmless.

## Design

**A random process ID** is in every probe and peer handshake. The admitting node dials the advertised address and compares
it. A starting node does the same for itself, or asks its peers to if it cannot reach its own address. It then probes each
address that it or its peers have for its store. This precedes the first heartbeat, because peers take that heartbeat as a
restart, after which the other copy counts as rolled back.

**The transport admits one process per node ID.** A second one is rejected while the first sends heartbeats. Once it is
admitted, the first one's connections are closed.

**Retirement is the last step of a replacement instead of the first.** No probe can tell a wiped disk from an unmounted
one, so a join only marks the previous node as displaced. That starts the repair at once and destroys nothing. Placement
retires the node under the condition that ends a decommission: every group reports voters without it. A displaced node
that returns earlier reinstates itself.

## Options

Only the chosen design was built.

| Option | Why not |
|---|---|
| Reject a join while the node at the address sends heartbeats | A paused, partitioned or briefly stopped node sends none |
| Delay the join until every group has a majority without the previous node | One unavailable group would block the repair of all others, and the majority can be lost after the check |
| Retire at once, but let a retired node vote while it is needed | Repair, load reports and status would each need a rule for retired nodes that still count |
| Let placement reinstate a displaced node that reports | The report can date from before the wipe. A proposal by the node itself cannot |
| Start at a new address only after nodes of both other zones respond | A disk could not move to another machine while a zone is down |

## Wrong guesses

- A clone waits while its original's address accepts connections without responding. With SIGSTOP for 6 s, the clone
  started anyway: after its 5 s connect timeout, a gRPC connection fails calls at once, which looked like an exited
  process. Each attempt now uses new connections, and the test covers four attempts.
- At first the process at the registered address outranked a running clone that did not serve yet. Peers may already have
  recorded that clone's run, so the clone would exit and the original would be quarantined. A running process now
  outranks a starting one.

## Measurements

Time from the start of a wiped node to a healthy `status`, with 3 nodes and 16 ranges on 3 cores, in alternating runs:

| Version | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 9d3c639 | 1,054 ms | 850 ms | 1,050 ms |
| With these checks | 1,047 ms | 850 ms | 857 ms |

Four of the five tests in `internal/server/identity_test.go` and both in `hazards/displacement_test.go` fail at 9d3c639.
The fifth checks that two nodes can still swap addresses.

## A node that returns after its abandonment

At e58cde6, `node abandon` was a notice in the heartbeats that expired after 5 s. It ended the wait and left the node a
member. When the node returned, it had proof that a survivor's disk was rolled back, so that survivor quarantined its store.
Its own replicas then stopped, because the leader lacked their entries, which left one replica of three. If the node had been
decommissioned meanwhile, it deleted the only copy of the lost commits instead.

The checks missed this for two reasons. The simulation abandoned only nodes whose disks were gone. Two hazard tests did
restart an abandoned node, but as a way to provoke a contradiction, and they stopped before the quarantine mattered. The manual
said not to start such a node, which a service manager does not read.

**An abandonment is now a permanent fact in each node's store.** Every heartbeat and reply carries the whole set, which only
grows, so no order of delivery matters. A node drops all messages from and to an abandoned node, except that it answers a
heartbeat with the set. The abandoned node then exits and leaves its files in place. Dropping the messages *to* it matters for
a paused node: an append, a snapshot or an eviction would reach its replicas before the rejection does.

**The command has two phases.** In the first, each running node checks that it hears no heartbeat of the node, and drops its
messages for 5 s. With one phase, a node that returned during the command could make one survivor quarantine its store while
the other abandons the node.

**A decommissioned node deletes its store only if that has no replicas**, which means that each group's leader has evicted its
replica. This also protects a node that was abandoned by an earlier version, or never.

| Option | Why not |
|---|---|
| A flag in the directory | The system group is often among the waiting groups, and could record the flag only after the wait has ended |
| Keep the set in the log's node record | That record is rewritten several times a second. The set changes a few times in a cluster's life |
| Quarantine the returning node's store and join under a new ID | It restores three replicas unattended, but needs twice the disk space, and hides that the node may hold lost commits |
| Readmit the node if its logs turn out to be prefixes of its groups' | Until every group has compared, it could prove a rollback. A rebuild costs only time |
| Make the quarantine notice permanent too | It is an automatic step, and an operator may move a quarantined store back |

| Injected fault | Failed tests and subtests in `hazards/abandonment_test.go` |
|---|---|
| No message is dropped | 12 |
| The set is not restored at a start | 4 |

## Explaining a wait

With one node down and another on a copied disk, e58cde6 logged `serving`, exported `parakv_ready` 1 and suggested no command.
Status listed every voter with a longer log as awaited, also running ones. No test read any of these outputs during a wait.

- **Readiness is separate from accepting requests.** Withholding the existing gRPC health status until a node has caught up would
  let a supervisor kill it during a long snapshot, and a load balancer drop a node that can coordinate. Learners do not count,
  or every rebalancing would make its target unready. The exception is a node that has displaced another at its address.
- **A replica's redirect names the node that it waits for**, so any coordinator can put it in its error. Such a group fails
  requests after 250 ms instead of 1.5 s. Before, a `put` with a timeout of 1 s was ambiguous, and a `get` reported only a timeout.
- **The signs of loss are stored.** A start replaces the log's evidence, so a dry run after a second restart would find none.

Wrong guess: that nodes told clients `overloaded` during the wait. Under 5,000 transfers/s, `request_shed` stayed 0 for the whole
wait and rose only in the backlog after it. The source is the Go client, whose `MaxConcurrentCalls` fills with calls that retry
`UNAVAILABLE`. It now returns their error. Of 40,000 puts at 5,000/s with a timeout of 5 s and a limit of 16,384 calls,
7,240 were `overloaded` at e58cde6, 7,233 with only the nodes changed, and none with the client changed too.

`chaos --scenario disk-loss` had abandoned its wiped node since 6d22675, because the killed intact replica waited for it. That
replica now has proof of continuity, so the scenario has no operator again, and `abandonment` covers the wait. In 20 runs of the
two on an overloaded machine, 2 found a race in the Go client: when a transaction's context ended, the node's `INVALID_ARGUMENT` for
a step that the automatic rollback had overtaken could arrive before the caller noticed the context. It is now the context's error.

## Open

Two cases stayed open with this design, and were closed later: [a third node that returns after an abandonment](../bugs/recovery/return-after-abandonment-costs-majority.md),
and [a clone and its original on different sides of a partition](../bugs/recovery/restarted-original-of-a-file-copy-is-accepted.md).
