# Behind a load balancer, a large batch kept small calls on a silent node

**Found by** a model that wrote none of the code, testing the client's fixes.

**Symptom.** A node paused with a batch of 15 MiB outstanding. A small commit was ambiguous or unavailable, although two nodes served the same endpoint.

**Cause.** [Small calls failed over](large-batch-keeps-small-calls-on-a-silent-node.md) only to another address.

**Fix.** Such a connection makes the client dial its endpoint again. The small calls move once that reaches another node.

**Test.** `TestLargeRequestKeepsNoSmallCallOnASilentNodeBehindALoadBalancer` failed before.

**Cost.** An upload that delays a ping for `SilenceTimeout` causes further dials if no other node is usable.
