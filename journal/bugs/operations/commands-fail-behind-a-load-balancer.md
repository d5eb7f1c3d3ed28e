# Commands failed behind a load balancer with one failed node

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** `export`, `import` and `backup` exited with 1 if the balancer chose a dead or paused node. So did `status` and `inspect`.

**Cause.** They called `GetCluster` once, on one connection per endpoint. The placement commands retried, but on a connection that stayed on a paused node.

**Fix.** `Pool.SelectBackend` opens up to 10 connections per endpoint, each after a failure or 200 ms, and keeps one that responds. They start at successive addresses of a host name.
The bulk, status, placement, node and benchmark commands call it first, and placement calls again after a timeout. Bulk commands repeat it until `--timeout`.
`init` is unchanged: it already retries, and needs every node.

**Tests.** `TestCommandsPassAFailedBackendOfALoadBalancer`, `TestPlacementLeavesABackendThatPausesAfterItsSelection` and
`TestSelectBackendPassesAPausedAddressOfAHostName` failed before. The finder's script passes with both faults.

**Cost.** One more round trip. If all endpoints are silent, a command fails 2 s later.
