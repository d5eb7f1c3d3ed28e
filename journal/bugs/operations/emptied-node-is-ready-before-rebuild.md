# An emptied node reported readiness before its replicas were rebuilt

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** With two nodes per zone, a node on an emptied disk was ready after 1 to 2 s, without a replica. A rolling replacement then stopped the next node, and half of the ranges lost their majority.

**Cause.** The repair ran before the new node's first heartbeat, and listed its neighbor for all replicas. Readiness counted only groups that listed the node or its predecessor.

**Fix.** A node is not ready until each predecessor at its address is retired, which means that no group counts it. The repair waits up to 2.5 s for the successor's first heartbeat, so the replicas are copied once.

**Tests.** `TestEmptiedNodeIsNotReadyWhileItsReplicasAreRebuiltOnAnother` and `TestEmptiedNodeGetsItsReplicasBackAfterASlowStart` fail without the fix.

**Cost.** Readiness waits for a round of placement, which retires a node only while every group has a leaseholder.
