# The replacement of a zone removed running nodes

**Found by** a model that wrote none of the code, following the operator's procedures on real processes.

**Symptom.** With a load balancer as the only route to the cluster, the loop of [zone loss](../docs/operations.md#zone-loss) decommissioned both dead nodes and one of their two replacements. No commit was lost.

**Cause.** It selected the nodes that `status` calls `unreachable`, which describes the command's own connections. Behind a load balancer that is every node. 98315f1 printed no report there, so its loop did nothing.

**Fix.** The loop uses `reachable` of `placement show`, which a node of the cluster determines, and passes node IDs.

**Elsewhere.** No other procedure selects nodes by their state.

**Test.** The finder's scenario was run once with the loop of the manual. It removed only the two dead nodes, and a second pass removed none. No code changed, and CI does not run the loop.
