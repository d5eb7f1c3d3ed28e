# A new group waited for a dead voter after a power loss

**Found by** simulation seed 3800120.

**Symptom.** A new group never elected a leader, so a decommission did not finish. One of its voters was dead, and another had lost power.

**Cause.** A node's discontinuity mark is permanent, so after one power loss `markNewReplica` made every replica that the node ever created wait for confirmation.
In the seed, the node restarted at 2.2 s, the group was added at 3.0 s, and a voter died at 3.2 s. The new replica had the live voter's report, waited for the dead one's,
and answered no pre-vote. The mark cannot just go: a rolled-back node may create a replica a second time, under an ID with which it has voted.

**Fix.** A heartbeat reply says whether the peer has durably accepted the sender's run. After a discontinuity, a node persists the directory version of each peer's first such
reply, the *run fence*. If the fences of both other initial members precede a group, no forgotten run has exchanged a message of that group with them, and the new replica gets no mark.
The next discontinuity drops all fences.

| Option, rejected by reasoning | Why not |
|---|---|
| One version from the system group, read after the start | It fences nothing. The original of a copied disk could run later, and create the same replica beside a voter that never heard of the copy |
| Keep the mark, and leave out only the silent voter that has a fence | The replica would be confirmed without a resynchronization, and could vouch for a rolled-back peer |
| Fences in memory only | A restart with proof of continuity would bring the wait back |

**Tests.** `TestNewGroupElectsALeaderBesideADeadVoter` and the seed fail if the fences are collected but not used. `TestReplicaRolledBackToBeforeItsGroupWaitsForTheIntactVoter` reads an
old balance if fences outlive a discontinuity, or if their versions are ignored. `TestRunFenceNeedsThePeersSync` covers the durability. Of 15 scripts for copies, rollbacks, damaged logs
and restarts, 14 exit with 0. The set-up of the other [can no longer succeed](copies-of-two-killed-nodes-lose-a-commit.md#tests).

**Cost.** One byte in each heartbeat reply, within peer protocol 6, and an optional suffix in the node's log record. After a discontinuity, a node exchanges a few heartbeats with every other
node, and sends one per second to each that is down.

**Not covered.** A voter that has been down ever since that start gives no fence. Its groups wait as [all others do](../../replication/restart-confirmation.md) after staggered power losses.
