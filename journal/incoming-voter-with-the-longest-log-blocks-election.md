# An incoming voter with the longest log blocks the election

**Open. Found by** a model that tested the fix of [the outgoing voter's counterpart](outgoing-voter-with-the-longest-log-blocks-election.md).

**How it showed.** On b303131f, with separate processes, a leader failed at the start of a move's joint configuration. In 5 of 7 runs the
three connected replicas elected no leader. When the remaining voter also got the last write, 25 of 25 failovers succeeded.

**Cause**, from reading the code. Entry J enters the joint configuration. The remaining voter has applied J, so it needs the vote of the
incoming voter, which refuses because it also has J+1. The incoming voter does not know that J is committed, so it is a learner in its own
view, and `tickElection` starts no campaign. The outgoing voter lacks J, so the remaining voter refuses it.

**Untried fixes.**

1. Carry the candidate's commit index and that entry's term in vote requests. A receiver with that entry advances its commit index.
2. Limit the commit index sent to the old voters to J-1 until the incoming voter reports J as committed. That needs a fallback if the incoming voter fails.

**Test.** `TestGroupElectsALeaderWhenItsIncomingVoterHasTheLongestLog` shows it as an expected failure.
