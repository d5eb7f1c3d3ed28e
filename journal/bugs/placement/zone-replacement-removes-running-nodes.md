# The replacement of a zone removed running nodes

**Found by** a model that wrote none of the code, following the operator's procedures on real processes.

**Symptom.** With a load balancer as the only route to the cluster, the loop of [zone loss](../../../docs/guide/operations.md#zone-loss) decommissioned both dead nodes and one of their two replacements. No commit was lost.

**Cause.** It selected the nodes that `status` calls `unreachable`, which describes the command's own connections. Behind a load balancer that is every node. 98315f1 printed no report there, so its loop did nothing.

**Fix.** The procedure saves the IDs of the zone's nodes from `placement show` before any replacement starts, and removes only those.

**Failed attempt.** The first fix selected by `reachable` of `placement show` after the replacements had started. That is one sample with a timeout of 500 ms. Another model that wrote none of the code
paused a replacement for 0.9 s, which the original loop tolerated, and that loop removed it.

**Elsewhere.** No other procedure selects nodes by their state.

**Test.** The commands of the manual were run once each behind the load balancer, with that pause, and with a replacement at an old address. Both replacements kept running. No code changed, and CI does not run the loop.
