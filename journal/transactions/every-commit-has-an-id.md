# Every commit has an ID, and any node takes it

## Problem

A gRPC timeout starts when a request arrives, so only the deadline in a transaction ID limits how late a delayed commit
can land. For calls without an ID, two HTTP/2 pings showed that the caller still waited, but an HTTP/2 proxy answers
pings itself ([the earlier attempt](../bugs/transactions/batch-without-id-lands-late-on-a-stream.md)). The safe way did not work behind such
a proxy either: a round-robin balancer sends `CreateTransactionId` and `CommitBatch` to different nodes, and the second refused the ID.

## Options

| Option | Verdict |
|---|---|
| Keep commits without an ID, with a warning | Rejected. No read is ever final for them |
| Any node coordinates any ID | Rejected by reasoning. Two deliveries could run at two nodes with different write lists under one record. Only a single coordinator knows without consensus that an ID is unused |
| Forward through gRPC between the frontends | Not built. It needs a second set of connections and its own failure detection, and the simulation would not run it |
| **Forward once on the peer transport** | Chosen. It covers unary calls, batches on both streams and `Transact`, uses the liveness tracker, and runs in every seed |
| Also forward the steps of a multiplexed stream | Rejected. A lost response would reorder the others, and the stream's frames already name its node |
| Report "committed" when forwarding fails and the record says so | Rejected. The commit may be that of another batch that reused the ID, so the result is ambiguous |

`Transact` may still begin without an ID. Its commit step must repeat the one of the first response, which proves that
the client can call `GetOutcome`. A side effect is that a stream repeated by a proxy commits once: the second delivery gets another ID.

## Cost

A program on generated stubs makes two calls per commit, unless it builds its IDs. Before, it made one call and answered two
pings. Forwarding adds a round trip between two nodes, and sends a large batch in one frame. `bench --api grpc` now pays
both, since it balances over all zones; its figures were not measured again. The Go client's requests gain one comparison of a node ID.

## Tests that changed

- The tests of the confirming pings went with them. The test of the delayed commit behind a proxy is now a regular one.
- A batch with another node's ID used to be the way to provoke a rejection there. Those scripts now lose the forwarded
  request, or use a rejection by admission.
- In random runs, a forwarded commit may be ambiguous after any disruption, because one lost frame is a loss of contact with its coordinator.
