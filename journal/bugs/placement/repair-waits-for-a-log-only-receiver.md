# A repair waited for a log-only receiver

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** Node 1 died, and nodes 2 and 4 lost their rows. The repair, the decommission of node 1 and both replacements never finished, although the zone of nodes 1 and 4 had an intact node.

**Cause.** Placement did not know that node 4 was log-only, and gave it replicas, which it refuses. Node 2 could not leave while those groups had a dead voter, and node 4 waits for
the lower node ID.

**Fix.** A log-only node reports a full disk to placement, and only there. Placement already avoids such receivers in repairs and moves, and redirects the copies that they block.

**Rejected.** A field of its own in the report changes the peer protocol, so the upgrade would need a full stop.

**Test.** `TestRepairPassesOverALogOnlyReceiver` timed out before the fix. The finder's script exits with 0.

**Cost.** A running node cannot be decommissioned while the only other node of its zone is log-only.

**Not covered.** Without a third node in that zone, the cycle remains until one is added. `TestRepairFinishesIfItsOnlyReceiverIsLogOnly` is the expected failure, and requires that an added node ends it.
Letting node 4 leave first was not tried: its leaders would have to learn that node 2 is blocked in other groups, and that order is what keeps two log-only nodes from waiting for each other.
