# Python and TypeScript followed their endpoints into another cluster

**Found by** a model that wrote none of the code, comparing the guides with the known issues. Another, testing the clients, showed
the lost commits.

**Symptom.** After another cluster took over one endpoint's address, a third of the acknowledged commits went there, reads
returned its rows, and a feed resumed there at the position of the first cluster.

**Cause.** Neither client sent `parakv-cluster-id`.

**Fix.** The first response of `GetCluster` binds the client, and every later call has that ID.

**Test.** `TestClientsStayWithTheirCluster`.

**Cost and limits.** A program needs a new `Client` for a restored cluster, as in Go. A stored position that a new process passes
to an unrelated cluster is still a known issue.
