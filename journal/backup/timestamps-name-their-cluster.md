# A timestamp names its cluster

## Problem

A restored or promoted cluster accepted a feed position that its source had issued after the restore ended. The consumer then skipped the new cluster's
commits below that position, without an error. A snapshot or a page token of the source had the same fault: its later pages came from the other cluster.
Positions are plain timestamps in six interfaces, and programs store them as integers.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| A position is a pair of a timestamp and a cluster ID | Exact, but every program that stores an integer keeps the bug. The metadata `parakv-cluster-id` already offers this |
| A restored cluster requires the cluster ID | Every such program fails after a promotion, also with the new cluster's own positions |
| Refuse positions above the highest one that the cluster has delivered | The continuous backup reads the whole feed, so that bound is always the present |
| Look the position up among the commits | Snapshots and progress events are no commits. At 50,000/s on 9 nodes, 1 in 180 foreign positions equals a commit's timestamp |
| Translate timestamps at the API | Touches every response, and the page tokens |
| The restored cluster's clocks add an offset to their node IDs | Chosen. No client changes, and the cost is one atomic load per timestamp |

## Design

The low 12 bits of a timestamp were the ID of the issuing node, and a cluster uses few of the 4,095. The opening of a restore chooses an offset from 1,024 to 3,583.
A position whose low bits are neither those of a node of this cluster nor 4095, which marks a converted time, fails with `HISTORY_EXPIRED`. Consumers already handle that error.

- **No format changes.** The offset is the low bits of `HistoryStart`, where earlier releases stored a small node ID or 4095. Both mean no offset.
- **A chain of restores** needs the source's offset. The snapshot timestamp has it, unless `--at` was a time. So the low bits of the backup's random ID carry it, and the new offset is at least 512 away.
- **Progress events** could have any low bits, such as 4095 at the end of a period of change rows. The merging node now lowers them to its own cluster's, by less than a microsecond.
- **The old primary** refuses the new cluster's positions by the same rule, for a consumer that moves back.
- **Reads** are checked only on a restored cluster, because programs may read an ordinary one at any integer.

The first draft stopped expiry on a restored cluster, which an existing test showed: a deletion took its transaction ID, and thereby its coordinator, from the clock.

The tests in `continuous/feed_position_test.go` and `changefeed/position_test.go` cover snapshots, commits and progress events, in both directions and over two restores.
`TestRestoredClusterAndItsSourceShareNoNodeBits` checks a chain of 2,560 restores.

## Limits

Twelve bits cannot name every cluster. `parakv-cluster-id` covers the first three cases exactly.

- A source and its restored cluster are told apart for certain while they have used under 490 node IDs together.
- Two clusters that are not source and restore of each other are told apart by chance. For two restores of one backup with 9 nodes each, about 1 position in 60 passes.
  Clusters that were never restored all have offset 0, and so does one that got a single backup without rows, which changes nothing.
- A time is a valid position on every cluster. A consumer that stores its `--until` time has a position that no cluster issued, and the feed after that time is complete.
- A restored cluster in which a node has run v0.1.0 accepts the timestamps of a source without an offset from then on, as v0.1.0 does.

## A rollback to v0.1.0

That release ignores the offset. The first fix only warned of it in the changelog. A model that wrote none of the code then rolled a restored cluster back, as the manual permits:
the newer nodes refused the older ones' timestamps for ever, which ended two consumers and failed about 500 reads in 40 s.

| Option | Verdict |
|---|---|
| A cluster version for the offset | The regular way, but version 2 also changes the entry and store formats, and no new cluster could roll back |
| A marker at which v0.1.0 exits | Breaks the promised rollback, and a promotion in the middle of an upgrade |
| Accept plain node IDs once such a member is seen | Chosen. Run IDs of v0.1.0 are always odd, so even ones mark this release in every frame. The directory records it as a command with a new subject, which v0.1.0 preserves |

The record is made only while the cluster has an offset, so a standby that was upgraded before its promotion keeps the protection. `hazards/node_id_offset_test.go` has the four cases.
