# A cluster version for rolling upgrades

## Problem

Peers needed equal protocol versions, and a node converted its store at its first start. The protocol version rose with each of
the first six generations of formats, so each of those upgrades stopped all payments and had no way back but a backup. A test of
rolling upgrades also needs a next release, which does not exist when the mechanism is written.

## Where the version is recorded

The options were compared by reading the code. Only the chosen ones were built.

| Question | Options | Choice and reason |
|---|---|---|
| Peer messages | Per connection, per frame, or per envelope | Per envelope, for one byte each. A connection outlives a finalization. A frame collects messages over milliseconds and from several loops, and messages between a node's loops have no frame |
| Log commands | In the entry's header only, or also in each command | Both. The first plan had only the header. But a group keeps its locks as encoded commands, which outlive their entry, sit in checkpoints and pass to other groups. Version 1 has no prefix, so it pays nothing and old logs decode unchanged |
| Checkpoints, snapshots, handover states | A number in each, or one in the group's state | In the state, which all three contain. It began with a timestamp and had no tag, so the highest timestamp serves as an escape |
| A Prepare that is copied into the log | Always encode again, refuse another version, or copy if the versions are equal | Copy if equal. That keeps the copy on the transfer's path and refuses nothing |
| A request above its group's version | Refuse it until the leaseholder's directory arrives, or raise the group | Raise. Only a finalized version is ever written, so a message proves the finalization, as a timestamp proves a clock. The request's own entry raises the group, and no retry path is needed |

## Finalization

All members are asked first and marked second. With one step, a missing node would cost all others their way back for nothing.
The load report already reaches every node, so it carries both steps. A node answers the second only when its marker is durable.

A wrong guess was that markers on all members suffice. A displaced node can return, and a disk can be rolled back to before its
marker. So a node drops messages and directories above its marker, and raises the marker first.

The handshake's range starts at the active version, not at the marker. Otherwise an interrupted finalization would separate the marked
nodes from one that was rolled back (`TestDowngradeDuringAFinalizationKeepsTheActiveVersion`).

## The next release in tests

A patch that CI applies would go stale, and a build tag alone cannot put two releases into one simulation. So the source always has one
gate above the latest version, which adds a constant field to Prepares, locks, group states and the directory. A node's range is a
parameter: the simulation sets it per host, and the tag `nextversion` for a binary.

The price is that a release's decoders understand the rehearsal version, so a premature write would not fail to decode. The node
refuses such messages instead, which fails a simulation run, and a scripted test checks the replicas' versions before the finalization.

## Settings

A raised retention covers data that is already gone. One option was a floor in the directory, set at each raise. It would be
wrong by the collections that run while the change is in flight, and would hide data that a mistaken lowering has not yet cost. Each
store already keeps horizons that never decrease and travel with copied rows, and reads and outcome queries check them last. So no state was
added; `TestRaisedRetentionReportsCollectedDataAsExpired` covers a replica that got collected rows in a snapshot.

## Results

- Of 400 new seeds from 18000000, 113 upgraded, with 1,338 changes of release, 136 accepted and 129 refused finalizations, and 248 changed
  settings. None failed in its upgrade. The failures were all in the final replica verification, which reported a full disk or a recent handover.
- The real binaries of 9d3c639, e58cde6, bde6184, dec039d, 0ed3f11 and ffcd78c each ran 3 nodes at 1,000 transfers/s beside a counting client, took a backup
  and were killed. The new binary kept the node IDs and every counted transfer. The restored backup equalled the upgraded data at its
  timestamp. Each old binary then exited on the new data, and the checksums of all files stayed the same.
- `BenchmarkRollingUpgrade` at 20,000 transfers/s, 9 nodes on 32 cores, commit 16f370d: no failure in three runs of 27 restarts each. The slowest
  transfer took 80, 55 and 41 ms, the p99 was 15.6, 14.5 and 14.5 ms, and the finalization took 1.4, 0.2 and 0.5 s.
- The cost of the envelope's version byte on the transfer's path was not measured by itself.

## The first real version

v0.2.0 has cluster version 2, and still writes 1. The mechanism needed no change, but the tests had assumed that the latest version is the first.

- The simulation had one pair of releases: the present one and the rehearsal. A cluster now has an initial version, from which both
  releases follow. A third of the seeds start at version 1, and each script of an upgrade runs from 1 and from 2.
- Version 2 shifts the simulation's timing, which exposed two scripts that passed by their seed. A joining host asked itself with a chance of
  one in ten, and then waited 500 ms. `TestAbandonmentEndsTheEarlierSnapshots` took a timestamp from a clock that led the group's by 50 µs at the
  instant of the abandonment, and failed for 1 of 12 seeds at version 1 too. No lost commit is that recent, so it now reads the group's clocks.
- Each earlier fixture must open at version 1, and is then finalized and written again.
- The 250 seeds from 5000 passed with `-tags invariants`. Of them, 29 stayed at version 1, and 19 finalized version 2 amid their faults.

These ran with the real binaries of v0.1.1 (17f167f2) and v0.1.2 (b943da1c) against dec46fdc, on four shared cores:

| Procedure | v0.1.1 | v0.1.2 |
|---|---|---|
| `chaos --scenario upgrade --nodes 3 --ranges 120 --rate 300 --duration 4s` | 9,917 commits | 8,665 commits |
| Under the earlier binary's `bench --rate 500 --audit`, with a kill at each restart: forward, join a node, back, forward, finalize, kill all and restart | 29,996 commits | 29,688 commits |
| The earlier binary on a finalized directory, after a clean stop and after a kill | Exits, and changes no file | The same |
| Its backup into a cluster of version 2, and a backup of version 2 into its cluster | Restored | Restored |
| A standby and then its primary are rolled and finalized under load, and the standby is promoted | Not run | The same 36,245 rows |

No request failed or stayed ambiguous, and no check found a violation.
