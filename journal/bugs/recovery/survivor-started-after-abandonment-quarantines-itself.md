# A survivor that started after an abandonment quarantined itself

**Found by** a model that wrote none of the code, trying to break [the fix for an outdated original](outdated-original-accepted-after-an-abandonment.md).
That fix reopened [an earlier bug](return-after-abandonment-costs-majority.md) for another order of the steps.

## Symptom

The operator abandoned node 1 while b was down. Node b then started on an outdated copy, and its groups acknowledged commits. When node 4 returned
and proved the rollback, b quarantined its store, and those groups never had a majority again.

## Cause

An abandonment ended a replica's wait as soon as a heartbeat carried it, but only the operator's call made the node accept its discontinuity.
A group could therefore rely on a store that a later proof still rejected. A node that the command failed to reach was in the same state.

## Fix

An unconfirmed voter leaves out an abandoned one only once its node has durably accepted its current discontinuity. Otherwise it keeps waiting,
and `status` asks the operator to repeat the command, which then also shows that node's signs of loss. A last contact still vouches without the operator.

| Option | Why not |
|---|---|
| Accept the discontinuity when a replica resumes through a heartbeat | The node would infer consent again, which has lost commits before |
| Wait only on a store with signs of loss | Tried. A restored volume has none, and both of its test cases still failed |

## Tests

All four cases of `TestRolledBackSurvivorThatMissedTheAbandonmentKeepsItsLaterCommits` lost the survivor before the fix.
`TestSurvivorsOfAnAbandonmentNeedNoOperatorAfterAPowerLoss` covers the last contacts. The simulation's operator and six tests called only one node,
and expected another's replicas to resume. They also call the waiting nodes, as the command does.

The finder's script exits with 2, because no range resumes without the second command. A copy that repeats the command if `status` asks for it
exits with 0, and with 1 before the fix.

## Cost

The operator must repeat the command for a voter that has no last contact, if it missed the command or has started without proof of continuity since.
A proof that arrives before the repetition still quarantines the store, but its groups have then acknowledged nothing through the abandonment.
No format or message changed.
