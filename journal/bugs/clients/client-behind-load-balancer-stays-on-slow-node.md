# A client behind a load balancer stayed on a slow node

**Found by** a model that read the client, as a lead. A model that wrote none of the code showed it on real processes, and that all calls failed
during a drain while one transaction kept the connection open. Its script passes.

**Cause.** The client left a slow node only for another address.

**Rejected.** Closing the connection, as for a drain. If the endpoint is no load balancer, that fails the slow node's calls again and again.

**Fix.** The client dials a second connection, and switches only if that node is neither slow nor draining. Drains use the same rule, so new transactions
no longer wait for the old connection's to end.

**Tests.** `TestClientBehindALoadBalancerLeavesASlowNodeOnlyForAFastOne` and `TestClientBehindALoadBalancerLeavesADrainingNodeWithoutFailingItsTransaction` failed before.
They replace two tests that required the connection to close although no other node existed.

**Cost.** A client that reaches only a slow or draining node dials it about ten times quickly, and then about once a second.
