# A client behind a load balancer stayed on the minority side

**Found by** a model that wrote none of the code, testing the clients.

**Cause.** A retry prefers another address, and there was only one. Its node answered pings, and reported healthy groups as unavailable.

**Fix.** Without another usable node, an `UNAVAILABLE` response also starts a [replacement](client-behind-load-balancer-stays-on-slow-node.md) of the connection.

**Test.** `TestClientBehindALoadBalancerRetriesOnAnotherNode` failed before. The finder's script passes.

**Cost.** During a real outage of a group, such a client dials several times a second.
