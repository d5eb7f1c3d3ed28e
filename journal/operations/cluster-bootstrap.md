# Creating a cluster across machines

## Problem

Every founder needs the same first directory before any Raft group exists, so consensus cannot deliver it. The
directory names each founder as a voter. Two failures are therefore worse than a failed `init`:

- Two directories that share a node. That node picks one, and the other cluster starts with a voter that never exists.
- A store that gets a node ID under which another store has already voted. Its empty log would then count toward a
  majority.

## Options

None of the rejected options was built; they fell to the counterexamples given.

| Option | Why not |
|---|---|
| Every node builds the directory from identical flags | Needs the full node list on every node, and a wiped node would compute its old ID. |
| The initiator bootstraps itself, and the others fetch the directory | Two concurrent `init` calls on different nodes both succeed. |
| The node with the lowest address decides | Join lists differ, so two initiators can disagree about which node that is. |
| The cluster exists once all founders hold a reservation, as in parallel commits | Saves one sync, once. Resolving a crashed attempt then needs an answer and a fence from every founder, so the loss of any founder's disk leaves it undecidable. |
| **Two-phase commit with the initiator as the decider** | Chosen. Only the loss of the initiator's disk, between the reservations and the first notification, leaves an attempt undecidable. |

## Design

The invariants are in `internal/server/membership/doc.go`.

- The reservation contains the whole directory. The commit is then only the fact that a cluster ID exists, which any
  founder can report, and a founder that was down needs no system group majority to start. The alternative, fetching the
  current directory later, would give founders different first directories.
- The initiator keeps its pending attempt in memory only, so its restart is the abort.
- The first founder is reserved alone, before the rest. With all reservations in parallel, two concurrent attempts can
  each take some nodes and both fail. `TestConcurrentInitializeCreatesOneCluster` runs 12 at once and requires exactly one success.
- A reserved node that gets another `Reserve` first asks its initiator. Otherwise an immediate retry of a failed `init`
  would be refused until the next poll.
- Identity is a random store ID, never the address. A store saves the cluster ID before it asks to join, so a store that
  a cluster may have registered never founds another.
- `peers.json` is outside the store, because it is needed exactly when the store is unreadable. It also carries the
  cluster ID: an old address may belong to another cluster by then.

## Nodes that move

The first plan was to register the new address through the system group and nothing else. That deadlocks when the
system group needs the moved node for its majority, because replies go to the old address. A probe now tells the
receiver the caller's address, which overrides the directory for 30 s, and a moved node keeps probing until the
directory has its address. `TestAllNodesRestartAtNewAddresses` moves all three nodes at once.

## Measurements

60 processes with `GOMAXPROCS=2` on one 32-core AMD EPYC virtual machine that was also running test suites (load average
15), `parakv init --nodes 60 --ranges 20000 --groups 20000`, three runs:

| From the start of `init` to | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| The first node runs | 0.23 s | 0.34 s | 0.32 s |
| The last node runs | 0.59 s | 0.77 s | 0.67 s |
| Every range has a leaseholder | 2.05 s | 1.24 s | 1.15 s |

A founder flushes its store for the reservation, the commit, the bootstrap and the removal of the reservation. The
commit could share the bootstrap's flush, but at these times that is not worth coupling the two packages.

## A directory that lists only departed system replicas

Simulation seed 107966 at d8c5f0a left three nodes unready for a minute. Its log truncation was unrelated. The nodes had no
replicas, so their logs never caused a checkpoint, and the store has no write-ahead log. A process crash returned one from
directory version 63 to version 18, whose system replicas were on nodes 1 to 3. Those had left the cluster. The node sent
heartbeats only to them, and no other node had a reason to send it one. A node that is down or partitioned while the system
group moves ends in the same state without losing a write.

| Option | Result |
|---|---|
| Heartbeats to three other nodes per second once the whole system group is silent for 3 s | Chosen. By itself it fixes the seed, 3 s after the restart, and covers a node that was absent |
| A checkpoint when the system group's replicas change | Chosen too. It covers a crash after all nodes of the durable directory have left. Only garbage collection flushed an idle store, with a period of up to 15 minutes. A witness is exempt, because it must keep its log |
| Heartbeats to all nodes at once | Not built: an outage of the system group would cause a connection for every pair of nodes |

Two cases remained, both from reading the code. A node that was absent while every node of its directory left found nobody.
Stale nodes did not search while a former system replica with an equally stale directory replied to them. A node therefore now asks its
`--join` addresses for directory changes, every 3 s while it does not serve and otherwise every minute. `Join` could not be reused, because
it proposes a change. The first case has a test; the second has none.

The first regression test kept a node empty by draining it, and the decommission of another node in its zone then did not
finish within 30 s. A draining node is a member and gets a share, but takes no copy. `evacuateGroups` was only one of three places
that select it, beside the assignment and the target of a merge; the planner's model stalled in 8 of 8 cases. The step that starts a copy now
substitutes another receiver, so that all three are covered. The replica may move once more after the drain.
