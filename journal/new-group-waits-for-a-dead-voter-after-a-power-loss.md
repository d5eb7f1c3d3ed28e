# A new group waits for a dead voter after a power loss

**Found by** simulation seed 3800120.

**Symptom.** A new group never elects a leader, so a decommission does not finish. One of its voters is dead, and another had lost power.

**Cause.** Not established. The suspect is `markNewReplica`, which makes a new replica wait for confirmation on a node that has started without proof of continuity.

**State.** Open, and no fix was tried. `TestDecommissionFinishesBesideANewGroupWithADeadVoter` is the expected failure, and depends on its seed.
