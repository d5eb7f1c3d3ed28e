# A drained zone failed every call of a client that used host names

Found by a model that wrote none of the code, testing the clients.

**Symptom.** With `localhost` for the advertised `127.0.0.1`, all calls failed while the two nodes of the client's zone were drained.

**Causes and fixes.**

| Cause | Fix | Test that failed before |
|---|---|---|
| Discovery looked the drain up by the advertised address | It marks the node that also gets the rank | `TestDrainingNodeIsAvoidedUnderAnotherName` |
| Without discovery, no drain was known | Frames have `node_is_draining`, and pings keep it current | `TestDrainingNodeIsAvoidedWithoutDiscoveryUntilItIsActive` |
| A retry avoided only the latest node, so two refusing nodes got all attempts | Every third attempt goes outside the zone | `TestRetriesLeaveAZoneWhoseNodesAllRefuse` |

A set of all nodes that had refused was considered. During an outage of one group, each call would have walked through the 20 nodes of its zone first.

The finder's script passes.

**Cost.** A third of the retries in an outage cross zones.

A client whose only endpoint is a load balancer was [another case](client-behind-load-balancer-stays-on-drained-node.md).
