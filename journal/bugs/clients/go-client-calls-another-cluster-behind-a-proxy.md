# The Go client deleted rows of another cluster behind a gRPC proxy

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** After a proxy was switched to another cluster, the `DB` kept committing in its own, but `DeleteSpan` deleted the
other's rows, and `ReadChanges` yielded the other's commits.

**Cause.** Only the handshake of the multiplexed stream checked the cluster. The feed and the expiry service are separate calls,
which the proxy routes anew.

**Fix.** Those calls send `parakv-cluster-id` (`attachClusterID`). The only other one, `GetCluster`, has the ID in its response.

**Test.** `TestGoClientStaysWithItsClusterBehindAGRPCProxy`.
