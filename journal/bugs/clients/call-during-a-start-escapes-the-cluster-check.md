# A call that spanned a node's start committed in another cluster

**Found by** a model that wrote none of the code, testing the clients. v0.1.1 to v0.2.1 have it.

**Symptom.** A new cluster took over the addresses of a running client's. A `Transact` whose headers arrived before `parakv init`, and whose first message after it, committed there: in 13 of 13 runs of a stub, and 6 of 6 of Python on a slow link.

**Cause.** The node checks `parakv-cluster-id` at the headers, and left the refusal to the handler while it had no cluster. The handler runs after the first message.

**Fix.** A node without a cluster refuses the headers of every call with that metadata, except health checks and `GetNodeStatus`. The code is indefinite, as for another cluster's ID.

**Test.** `TestNodeWithoutAClusterRefusesTheHeadersOfACallWithAClusterID` failed without it. The finder's script passes.

**Cost.** None on a running node.
