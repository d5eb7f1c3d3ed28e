# Commands stayed on an isolated node behind a load balancer

**Found by** a model that wrote none of the code, testing the clients. It is a gap of [the fix for dead and paused nodes](commands-fail-behind-a-load-balancer.md).

**Symptom.** One node of three was cut off from its peers, and a TCP balancer chose it. `placement show` failed after 15 s. `backup` and `export` never got their history hold, and failed once
they outlasted the retention.

**Cause.** `SelectBackend` accepted any node that described the cluster, which an isolated one does. After `UNAVAILABLE`, calls changed the address but never the connection behind it.

**Fix.** The selection prefers a node whose health service reports `KeyValue` as serving, and falls back to one that responds. Placement and bulk calls repeat it after each
failure at an endpoint. It probes the current connection first, because a replaced one stays open and a long outage would accumulate them.

**Tests.** `TestSelectBackendPassesAnIsolatedBackend`, `TestPlacementLeavesABackendThatIsIsolatedAfterItsSelection`, `TestSelectionsDuringAnOutageReuseTheirConnection` and
`TestCallLeavesAnIsolatedBackendOfALoadBalancer` failed before. The finder's script exits with 0.

**Cost.** One more round trip. If no endpoint serves, a selection opens up to 10 connections to each, and waits 2 s for a silent one.
