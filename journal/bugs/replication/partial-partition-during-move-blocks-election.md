# A partial partition during a move blocked the election

**Found by** a model that wrote none of the code, testing replication.

**How it showed.** In a joint configuration, the leader lost contact with all but the outgoing voter. The group had no leaseholder until the partition healed.

**Cause.** That voter kept its promise to a leader without a quorum, and the other two were no majority without its vote. With three voters, one supporter is a quorum.

**Fix.** A leader that has a supporter, but not the promises of a quorum, at two successive probes steps down and sends its followers a `Resignation`.

**Test.** `TestJointGroupReplacesALeaderThatReachesOnlyOneVoter` failed before the fix with either the outgoing or the incoming voter as the supporter.
Its cases with a change that is only proposed passed before too: the finder's guess about those did not show. The finder's script passes.

**Rejected.** Stepping down whenever the lease is invalid: a new leader would then resign again and again while a needed follower's loop is behind.

**Cost.** None measured.
