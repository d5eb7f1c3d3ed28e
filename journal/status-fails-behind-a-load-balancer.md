# `status` failed where a load balancer was the only route

**Found by** a model that wrote none of the code, testing the commands.

**Symptom.** It exited with code 1 and no report, although its endpoint had answered.

**Cause.** It lists the groups through a node that answered at its registered address, and there was none.

**Fix.** It prints the nodes as unreachable, and says that the state of the ranges is unknown. It cannot say more, because a load balancer reaches no chosen node. `node abandon` needs each node's answer, and keeps its error. `inspect` was [fixed in part](inspect-fails-behind-a-load-balancer.md) later.

**Test.** `TestEndpointThatIsTheOnlyRouteGetsAReportWithoutGroups` fails without the fix.

**Cost.** None.
