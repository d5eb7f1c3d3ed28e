# A new group waits for a dead voter after a power loss

**Found by** simulation seed 3800120.

**Symptom.** A new group never elects a leader, so a decommission does not finish. One of its voters is dead, and another had lost power.

**Cause.** A node's discontinuity mark is permanent, so after one power loss `markNewReplica` makes every replica that the node ever creates wait for confirmation.
In the seed, the node restarted at 2.2 s, the group was added at 3.0 s, and a voter died at 3.2 s. The new replica had the live voter's report, waited for the dead one's,
and answered no pre-vote. A live voter that was a last contact of the node before its power loss vouches for the replica, and the group then elects.

**State.** Open, and no fix was tried. The mark cannot just go: a rolled-back node may create a replica a second time, under an ID with which it has voted.
A fix needs proof that the group was added after the node's latest start without continuity.

**Test.** `TestNewGroupElectsALeaderBesideADeadVoter` is the expected failure, and passes without the power loss.
