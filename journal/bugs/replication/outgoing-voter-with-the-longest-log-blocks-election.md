# An outgoing voter with the longest log blocked the election

**Found by** a model that read the code while it traced [a related bug](removed-voter-supports-a-leader-without-a-quorum.md).

**How it showed.** In a directed simulation, the leader crashed or lost both new voters at the end of a move. The other three replicas elected no leader.

**Cause.** The followers committed the entry that leaves the joint configuration before the leader had synced and applied it. A later append reached
only the outgoing voter, with that commit index. It applied its removal and stopped campaigning. The new voters were still in the joint
configuration and needed its vote, which it refused because their logs were shorter.

**Fix.** While that entry is proposed, the leader sends the outgoing voter no commit index that covers it. That voter can then win the election and hand over the leadership.

**Test.** Both cases of `TestGroupElectsALeaderWhenItsOutgoingVoterHasTheLongestLog` fail without the fix. The same sequence blocks 3e7553f4.
`TestSteadyPeriodsMatchTheLibrary` failed after the fix, because it compares sent commit indexes with the library's. Its reference now applies the same limit.

**Cost.** The outgoing voter applies no further entries once its removal is proposed, and the commit index of a heartbeat no longer shows it a loss of those entries.

**Replaced.** [Vote messages carry the commit](incoming-voter-with-the-longest-log-blocks-election.md), which removed this limit and its cost. The test remains.
