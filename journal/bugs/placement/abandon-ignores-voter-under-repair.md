# An abandonment ignored a voter that was under repair

**Found by** a model that wrote none of the code, testing the operator's tools.

## Symptom

While the replicas of a dead node were being rebuilt, `node abandon` of a second node passed its guard and promised no loss. About half of the ranges then
stayed unavailable, with one voter abandoned and one dead.

## Cause

`status` and the abandonment's plan took a group's voters from the directory. That lists the destination of a repair or move from its start, while the
previous voter counts until the copy has finished.

## Fix

Each replica without a leaseholder reports its voters, outgoing ones included. For an unavailable group, `status` adds those of the replica that has applied
the most to the listed replicas. Its `DOWN` column, its actions and the plan all use that list.

## Tests

`TestVoterUnderRepairCountsAsADownReplicaUntilItIsRemoved` found one down replica instead of two before the fix.

The finder's script imitates a power loss by removing a node's file in `/dev/shm`. [That no longer makes a node wait](../recovery/killed-container-waits-with-live-majority.md),
so it ends with a failed set-up. A copy that also removes the run record exits with 1 at dec039d, and with 0 in two of two runs after the fix.

## Cost

About 15 bytes per leaderless replica in a node's sample.
