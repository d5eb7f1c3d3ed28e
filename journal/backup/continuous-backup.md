# Continuous backup, a restore to any timestamp, and a standby

## Problem

A lost region or a bad deploy cost the ledger everything since its last full backup. The change feed already delivered whole transactions in commit order,
so the open questions were how to store it, and how to replay it in parallel without ever opening a cluster that has a part of a transfer.
Unless a section has figures, its alternatives were rejected by reasoning, and not built.

## Storing the feed

| Question | Chosen | Rejected |
|---|---|---|
| What a segment covers | All keys, for about 1 s or 8 MiB | One stream per span: the recovery point would be the minimum over several writers, and `backup changes` would need a merge. One stream catches up at 78,000 to 110,000 transfers/s, which is the limit of this choice |
| What the manifest lists | The first segment of each run, and the next number | Every segment: a week has 600,000 to 3,000,000, and the manifest is rewritten every second |
| Names | A prefix per run of the command | One sequence that a successor adopts. That permits only one upload at a time: a dead writer's segment n+1 need not continue its successor's segment n |
| Fencing a second writer | The manifest's compare-and-set, which only its last run passes | The lease alone: a paused holder learns late that it has lost it |
| A gap in the feed | An error, and a new location | Starting a second chain in place. The standby would be lost either way, and nobody would notice |
| Snapshots | Ordinary backups at a segment boundary, taken while the feed is stored | The snapshot first: it takes hours, in which the change retention must hold all commits |
| The recovery point's metric | Served by the command, with an alert on its absence | Served by the nodes: that needs a change of the directory per second, which every node syncs |

Pruning first removes a snapshot from the manifest, and then deletes whatever the manifest lacks. It lists the location *before* it reads the manifest. In the
other order, a paused process would delete the snapshot that its successor has started meanwhile.

Settings are polled, and each change is dated by a timestamp from after its observation. One configuration per segment was the first draft. It could give a restore to the second
before a wrong expiry rule that very rule, which would then delete the restored rows again.

## Replaying it

The design review asked for a progress row per span, which each batch compares and sets. That serializes the batches of a span, and the rows must follow splits. What was
built has one row. A *round* writes only the last state of each key in an interval, so its batches commute, and a repeated or late one is harmless. They only need to
fail once the round is over, and a shared lock on one row does that. Ambiguous commits need no resolution, and any number of processes can work on the same round, so `promote`
is just one more of them.

| Where the progress lives | Verdict |
|---|---|
| A row with the backup's random ID in its key (chosen) | No client sees it, because it is deleted before the cluster opens. The first restore had rejected progress rows, since every key belongs to the application |
| The directory, with a new restore ID per round | Each change of that ID aborts transactions and drops peers' frames, once per second |
| A condition on each row's own timestamp | A deleted row has none, so a paused writer would bring it back |

Two races remained, and one change in the nodes removes both. A paused writer of the *snapshot* could insert a row that the replay has deleted. A paused process could also create the
progress row again between its deletion and the opening, and replay from the start. So the cluster changes its restore ID between the snapshot and the replay, and the row is
created only under the first. The leaseholder's check had one bit for "closed". It now has two for the stage, or a coordinator with a stale directory would still get a late row through.

The absence of the row from a closed cluster therefore means that the replay has finished. `restore --abandon` must open first and delete afterwards. A first draft also let `promote`
report success on an abandoned standby, because the directory had the snapshot's timestamp as `restored_through`. It now has a marker until the replay has finished.

`promote` has no location among its arguments, so the row keeps the follower's. If both the follower and the location are lost in the middle of a round, the standby has parts
of transactions and cannot be promoted. Staging each round in the cluster would close that window, at twice the writes. Rolling back from history needs the round's keys, which are just as lost.

The replay is not read back, unlike the snapshot: that would scan the cluster after every round. The tests compare instead.

## Positions of feed consumers

A restored cluster cannot serve the source's positions, because its rows are stored at the restore's own timestamps. Translating them was rejected. `backup changes` prints the
commits between a consumer's position and the restored timestamp, and the feed's error names that timestamp and the position at which the new feed starts. A position that the source
issues after the restore has ended was at first accepted, and skipped commits. Now [a timestamp names its cluster](timestamps-name-their-cluster.md).

## Evidence

Restores to 20 random instants through SeaweedFS 4.18 each equalled the source's snapshot in keys, values and commit timestamps. Under that load two nodes, the backup process and SeaweedFS itself
were killed with SIGKILL, and half of the failed requests took effect (`TestRestoresFromS3ToRandomInstantsAreExactAfterKills -restore-count 20`).

The simulation restores a random backup with three pausing processes under the faults and layout changes of a seed. 150 new seeds passed with invariants on. Its one earlier failure was in the
model: it took "not the snapshot stage" for "the replay has started", while the only running nodes had a directory from before the closing.

One full `production` scenario at 600 transfers/s, on 3 nodes that shared 3 busy cores with the standby and other tests, failed none of 719,698 transfers and had no violation. The recovery point was
at most 2.0 s old. From the first half to the second, the peaks went from 848 to 1,053 MB of disk, from 3,451 to 3,546 MB of memory, and from 95 to 120 MB of backup. It has not run at 20,000/s.

## The cost to transfers, which misses its target

[The page of benchmarks](../performance/benchmarks-up-to-v0.1.0.md#continuous-backup-and-standby) has the figures. Recording the feed costs 7 to 11 µs of CPU per transfer and nothing at the p99. Reading it costs
another 35 µs, and with the backup's process the p99 more than doubles, against a target of 25%. There were two leads, which [a later entry](../performance/transfers-beside-bulk-readers.md) follows:

- In a profile of 3 nodes at 10,000/s, `ChangeReader.ReadPage` took 12% of their CPU time, nearly all of it in the iteration, and the merging node's stream 0.6%. Polls 50 ms apart read each period of 66 ms
  about 2.3 times. Ending a fresh read at a period's boundary would read it once, for about 33 ms more lag.
- The benchmark keeps neither the generator nor the backup's process off the cores of the nodes' event loops, so the compression of a segment can delay a loop. Its share is unknown.
