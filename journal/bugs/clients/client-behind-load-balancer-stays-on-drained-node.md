# A client behind a load balancer stayed on a drained node

Found by a model that wrote none of the code, testing the fixes of the client.

**Symptom.** With one endpoint and no discovery, every call failed for as long as the node behind it was drained.

**Cause.** A drain only lowered a connection's preference, and the client dialed again only after a failure.

**Fix.** Without another usable node, the client closes an endpoint's connection to a draining node once it has no open transaction. It does not wait for the other calls, because
retries under load never leave a connection idle.

**Test.** `TestOnlyEndpointIsDialedAgainOnceItsDrainingNodeHasNoTransaction` failed before. The finder's script passes.

**Cost.** A client that can reach only a draining node dials it once per `SilenceTimeout`.

[A later fix](client-behind-load-balancer-stays-on-slow-node.md) replaced this mechanism and its test.
