# An incoming voter with the longest log blocked the election

**Found by** a model that tested the fix of [the outgoing voter's counterpart](outgoing-voter-with-the-longest-log-blocks-election.md).

**How it showed.** On b303131f, with separate processes, a leader failed at the start of a move's joint configuration. In 5 of 7 runs the
three connected replicas elected no leader. When the remaining voter also got the last write, 25 of 25 failovers succeeded.

**Cause.** Entry J enters the joint configuration. The remaining voter has applied J, so it needs the vote of the
incoming voter, which refuses because it also has J+1. The incoming voter does not know that J is committed, so it is a learner in its own
view, and starts no campaign. The outgoing voter lacks J, so the remaining voter refuses it. In both bugs, only a leader could tell a replica of a commit.

**Fix.** Vote requests and their rejections carry the sender's last applied entry. A receiver that has this entry adopts the commit if it covers a membership
change, and enters the sender's term. That replaces the limit on the outgoing voter's commit index, which a leader that had inherited the entry did not apply.
The entry uses two fields that these messages left at zero and that earlier builds ignore, so the peer protocol keeps its version.

**Mistakes on the way.**

| Version | Flaw | Test that fails |
|---|---|---|
| Send the commit index and the log's term at that index | While a `Ready` is handled, the index is ahead of the log, which may still have a replaced entry there | `TestSteadyPeriodsMatchTheLibrary`, which found it |
| Adopt the commit of a pre-vote without its sender's term | Raft acknowledges the commit index to a deposed leader that lacks the entry | `TestReplicaThatAdoptsACommitRejectsTheLeaderOfAnEarlierTerm` |
| Attach the entry to a rejection that has waited for a sync since an earlier term | The same | `TestRejectionThatWaitsForASyncCarriesNoCommitOfALaterTerm` |

**Tests.** `TestGroupElectsALeaderWhenItsIncomingVoterHasTheLongestLog` was the expected failure. `TestAnyThreeReplicasOfAMoveElectALeader` enumerates the logs, commit
indexes and terms that Raft reaches during a move. It starts real replicas in each state, without any one of the four, before and after their apply. Without the rule, 33 of
its 9,056 states elect no leader. With it none fails, nor does any of the 102,887 states of `-move-write-count 1`.

**Refuted by reading.** A decommissioned node does not exit while the followers need its vote. A node that reports a replica is not retired, and the replica stays until the listed voters know of its removal.

**Cost.** A candidate that learns of a change campaigns again, after 50 ms or more.
