# A repair waited for a log-only receiver

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** Node 1 died, and nodes 2 and 4 lost their rows. The repair, the decommission of node 1 and both replacements never finished, although the zone of nodes 1 and 4 had an intact node.

**Cause.** Placement did not know that node 4 was log-only, and gave it replicas, which it refuses. Node 2 could not leave while those groups had a dead voter, and node 4 waits for
the lower node ID.

**Fix.** A log-only node reports a full disk to placement, and only there. Placement already avoids such receivers in repairs and moves, and redirects the copies that they block.

**Rejected.** A field of its own in the report changes the peer protocol, so the upgrade would need a full stop.

**Test.** `TestRepairPassesOverALogOnlyReceiver` timed out before the fix. The finder's script exits with 0.

**Cost.** A running node cannot be decommissioned while the only other node of its zone is log-only.

## Without a third node in the zone

The cycle remained, because node 4 always waited for the lower node ID. That order only keeps two log-only nodes from waiting for each other. Safety comes from the interval between a leader's approvals of different replicas.

**Fix.** The order changes every 12 s of cluster time, so all leaders still agree without a message. Every second period reverses the previous one, so each of two nodes is first within 24 s.
The orders of the other periods vary, so that one of three can precede both others.

**Rejected.** A timeout at each leader would start at different times, and two leaders could then prefer different nodes forever.

**Test.** `TestRepairFinishesIfItsOnlyReceiverIsLogOnly` was the expected failure. With four processes, the decommission took 8 s, and had not finished after 60 s with v0.2.0.

**Cost.** A change of the order delays a replacement by 1.5 s. While leaders of an earlier release run, two log-only nodes may progress only in the periods that prefer the lower ID.
