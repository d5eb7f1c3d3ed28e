# The directory's history branched at an abandonment

**Found by** models that wrote none of the code, testing abandonments on real processes. The model that fixed it reproduced the quarantine in the simulation.

## Symptom

An abandonment resumed the system group from an outdated copy, while the nodes that knew its latest changes were down. After their return, an acknowledged
setting was undone, [a range was unreadable](lost-handover-strands-range-of-intact-groups.md), or nodes disagreed on the members. If the survivors
had reached a full change, an intact node adopted it and reported data loss at its next restart: "the store lacks replica 4100 of group 4".

## Cause

The survivors reused the lost versions. The IDs of nodes, groups, ranges, replicas and handovers all derive from the sequence of versions, so each got two meanings.

## Fix

The history no longer branches. `internal/node/control/abandonment.go` lists the rules.

- The system group's leaseholder accepts no change, and answers no refresh, until the directory records every abandonment that it knows. So a lost history hold also stops garbage collection.
- If its election may have relied on one, it first adopts the latest version of every node that is not retired, quarantined or abandoned. Settings, holds, restore state and decommissions return with it.
- A node appends each change to its log, because a crash could keep a handover and forget its directory change. A source freezes only once all its voters have the request.
- Nobody can wait for a node whose join no remaining node remembers. The record has a random history ID, which that node lacks, so it is rejected and keeps its data.
- A cache refuses any directory that reuses a node ID, or reverts a retirement, a handover or the removal of a group. That limits the harm of a rollback that passes undetected.

| Option | Why not |
|---|---|
| Skip versions | Tried. [It lost data](../operations/version-skip-quarantines-three-intact-nodes.md) |
| Rebuild the directory from the groups' own state | Not built. Both histories may have added a group or a node under one ID, and no group knows of holds, settings or a restore |
| Flush the store for each change | Not built. Requests that follow a handover would wait for a flush |
| Wait after every abandonment | A leaseholder that was elected before it has lost nothing |

## Tests

`hazards/lost_directory_change_test.go` has a test for each symptom and each rule. On six real processes, 0ed3f11 loses the merges of `placement set --groups 8` and
cannot read a key. With the fix, all 16 keys and the setting return.

## Cost

After such an abandonment, repairs, joins, placement, backups and garbage collection wait for every other node that is down, until it runs or is abandoned too.
A handover starts up to one heartbeat later. A frame has 16 more bytes, the directory has format 3, and the log a new record. A change above 1 MiB waits for a flush.

## Not covered

A data group that moved onto both the abandoned and the rolled-back node after the copy was taken has lost two of its three replicas, and stays unavailable.
The same run with `--groups 4` shows that. A later join may still get [the ID of a rejected node](../recovery/forgotten-node-shares-a-reissued-id.md).
