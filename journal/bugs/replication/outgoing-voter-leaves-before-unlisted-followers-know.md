# An outgoing voter left before its unlisted followers knew of its removal

**Found by** the model that fixed [a related election](incoming-voter-with-the-longest-log-blocks-election.md), by reading the code.

**How it showed.** In a directed simulation, only the leader had applied the end of a move, and further moves unlisted both of its followers. After its crash, the group elected no leader.

**Cause.** The leader released the outgoing voter once every listed voter knew of the removal, which also holds if none is listed. The followers were still in the joint configuration, and needed that vote.

**Fix.** A quorum must know of the removal too. One survivor of any single failure then does, and its vote messages tell the other.

**Test.** `TestOutgoingVoterStaysUntilAnUnlistedFollowerKnowsOfItsRemoval` had no leaseholder before the fix.

**Cost.** None measured.
