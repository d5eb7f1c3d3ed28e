# Read errors cost the last copy of a row while an unrelated node was stopped

**Found by** a model that wrote none of the code, testing the fix of [read errors](read-errors-quarantine-a-last-copy.md).

**Symptom.** A node has the only copy of a listed row, and another node of its zone is stopped or drained. After 11 s of `EIO` in one table, it gave up its rows and joined under a new ID.

**Cause.** It kept the rows only if all other members were intact. Any other state counted as a need for its vote, although every group served without it.

**Fix.** It gives them up only if its peers report that one of its groups is unavailable, and another replica of that group is up. If no peer responds, it keeps them.

**Tests.** `TestUncomparedNodeKeepsItsDataDuringReadErrors`, with a stopped node, fails without the fix. `TestOnlyAnUnavailableGroupOfTheNodeNeedsItsVote` covers the rule.
In the finder's script, `--keep rows` now restores the row.

**Cost.** Such a node exits while no peer responds, and votes again only after a later start.

**Limit.** A group that needs the vote still takes precedence over a possible last copy.

## A lease that the node cannot see

**Found by** a model that wrote none of the code, testing the fix above.

**Symptom.** The node gave up its rows although the two other voters served every group: in 2 of 2 runs with one failed link of its own, and in 2 of 3 with continuous lease transfers among 40 groups.

**Cause.** It trusted one report, in which a group is unavailable if no node that responded has its lease.

**Fix.** A running replica of one group must also follow no live leader, in four consecutive reports at intervals of 1 s. After eight reports without that, the node keeps its rows and exits. Every release reports its leaderless replicas.

**Tests.** `TestOnlyAGroupThatStaysLeaderlessNeedsTheVote` fails with the former rule. `TestUncomparedNodeWithAnUnreadableTableVotesForALeaderlessGroup` shows that a needed vote still returns.
The finder's script kept the row in one run of each trigger.

**Cost.** A group that needs the vote waits 3 s longer, and for three more timeouts of 2 s or more if its other voter is silent.

## At a new address

**Found by** a model that wrote none of the code, testing these fixes. It is a regression of them, and **open**.

The node finds itself in its peers' report by its address. If it restarts at a new one while the system group lacks a majority, the directory keeps the former address, so no group seems to need its vote.
It exited at each start in 2 of 3 runs. v0.2.1 gives up its rows and votes.

The fix needs the node's ID in the peer cache. Taking any member that is down for this node was rejected, because it could give up a last copy for another node's group.
`TestNodeAtANewAddressFindsAGroupThatNeedsItsVote` is the expected failure.

## During a move and a partition

**Found by** a model that wrote none of the code, testing the last fixes. No tester has tried this one.

A node with read errors gave up a last copy while its zone was cut off and every group served. Only the destination of a move in its own zone responded, whose learner had no leader and counted as a running peer.
A peer now counts only in another zone. `TestDestinationOfAMoveInTheSameZoneNeedsNoVote` failed without that. The finder's script passes.
