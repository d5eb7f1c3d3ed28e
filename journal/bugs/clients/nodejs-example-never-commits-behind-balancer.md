# The Node.js example never committed behind a round-robin balancer

**Found by** a model that wrote none of the code, testing the operator's tools and the clients.

**Symptom and cause.** `CreateTransactionId` and `CommitBatch` reached different nodes.

**Fix.** It uses one `Transact` stream, whose first response has the ID.

**Test.** The example's test with a balancer failed before.

**Cost.** The first key is locked for one round trip of the client.
