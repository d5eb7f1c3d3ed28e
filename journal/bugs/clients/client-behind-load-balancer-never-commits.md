# No commit succeeded behind a load balancer

Found by a model that wrote none of the code, testing the clients.

**Symptom.** Reads worked through a TCP or gRPC load balancer. Each commit failed, because its ID named another node.

**Cause.** The client took the node's identity and clock from `GetCluster`, and sent its requests on a stream that reached another backend.

**Fix.** Every `ResponseFrame` has the cluster, node and incarnation, and the handshake uses those of the first. It refuses an address that leads to two clusters.

**Test.** `TestTransactionIDNamesTheNodeOfTheStreamBehindALoadBalancer` failed before. The finder's script passes.

**Cost.** About 13 bytes per frame. The fields are additions, so earlier clients ignore them.
