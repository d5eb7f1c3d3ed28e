# A removed voter supported a leader without a quorum

**Found by** a model that reran the script of [an earlier bug](partial-partition-during-move-blocks-election.md) on a busy machine.

**How it showed.** Once, a group stayed unavailable for all 21 s of a partial partition during a move. A simulation that started
the partition at each Raft message of the joint configuration showed the same symptom at 9 of 85 points. The real run left too little evidence to tell this cause
from [a second one](outgoing-voter-with-the-longest-log-blocks-election.md).

**Cause.** The leader had applied the entry that leaves the joint configuration, and lost both new voters before they learned of that commit.
They needed the outgoing voter's vote, but it kept its promise to the leader. The leader did not step down, because it looked for supporters only among its followers.

**Fix.** A leader without the promises of a quorum steps down at a `LeaderQuery` from a node on which it has no follower.

**Test.** `TestGroupReplacesALeaderThatReachesOnlyItsRemovedVoter` fails without the fix, also on 3e7553f4.

**Wrong guess.** That the outgoing voter had destroyed its replica. It stays until every listed voter knows of its removal.

**Rejected.** Releasing that voter without stepping down: a delayed `Resignation` could end the promise of a later replica on its node in the same term.

**Cost.** None measured.
