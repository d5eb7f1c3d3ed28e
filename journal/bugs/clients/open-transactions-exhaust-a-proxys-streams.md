# Open transactions exhausted a proxy's streams

**Found by** a model that wrote none of the code, testing the clients behind proxies. It ran on v0.2.0.

**Symptom.** Behind nginx or HAProxy in HTTP/2 mode, a TypeScript or Python client with 400 open transactions committed about a tenth of what it did with a higher stream limit, and 24 to 44% of its transactions timed out.

**Cause.** Each endpoint had one connection, of which those proxies permit 128 and 100 streams. Each transaction holds one. Nested reads and the probe waited in the gRPC library for streams that only those transactions could free.

**Fix.** A connection carries at most 90 calls. Further ones start on up to 45 overflow connections to the same endpoint, which close 5 s after their last call has started, if it has ended.
Each has its own probe, because a TCP balancer may give it another node. The choice is made when a call starts, because a TypeScript transaction selects its endpoint long before it opens a stream.

**Rejected.** Documenting the proxies' settings leaves their defaults broken. Neither gRPC library exposes the peer's limit.

**Test.** In `TestOpenTransactionsExceedTheStreamLimitOfAProxy`, 250 transactions must be open at once through a limit of 100. Without the fix, neither client got there within 20 s.

**Cost and limit.** A client with over 90 calls per endpoint has more connections and probes, also without a proxy. A proxy that is set to fewer than 91 streams still has the bug.

**The original script** then committed 10,768 and 12,035 transactions in TypeScript, and 5,038 and 4,119 in Python, behind nginx and HAProxy, and none failed (one run of 15 s each).
With TLS behind HAProxy in TCP mode, while one node was paused and another killed, no transaction of either client failed, the stored counts matched, and the 6 overflow connections closed afterward.

## A regression of that fix

**Found by** a model that wrote none of the code, testing the fix. No release has it.

**Symptom.** A paused TypeScript client with 500 or 1,500 transactions queued on one key blocked that key for 5.1 or 14.4 s instead of 0.9 s.

**Cause.** A node judged silence per connection, so each overflow connection used a blocking limit of its own.

**Fix.** Both clients send a random `parakv-client-id`, and a node keeps one record of activity per ID, for as long as a request or a transaction refers to it. The original script then measured 0.83 and 0.86 s.

**Rejected.** Opening overflow connections only behind a proxy needs the peer's stream limit, which the gRPC libraries hide.

**Test.** `TestCallsWithOneClientIDShareTheirActivityWhileItIsInUse` covers the node's records, and `TestOpenTransactionsExceedTheStreamLimitOfAProxy` requires one ID on all connections. Only the script pauses such a client.

**Cost.** One more header and a map lookup per call. Earlier nodes ignore the header, so the symptom remains until they are upgraded.

## A regression of the client ID

**Found by** a model that wrote none of the code, testing the clients. v0.2.1 has it.

**Symptom.** One of a client's two TCP balancers hung. Its transactions behind that balancer got a key in turn, and blocked it for seconds.

**Cause.** All connections of an ID shared one record, so requests through the other balancer cleared the mark of the dead connections.

**Fix.** The shared record stays. A connection whose transaction has reached a limit also counts as silent by itself, until any call, such as a probe, arrives on it.

**Failed first** (212195ec). A limit marked every connection of the ID until its next call. A model that wrote none of the code found that nginx uses one connection per call,
so one slow transaction aborted 56 to 166 unrelated ones of a live client, some with `LIMIT_EXCEEDED`.

**Result and limit.** Both finders' scripts pass. Each dead connection still uses one limit, so a key is blocked for about a second per 90 transactions instead of 50 ms for each.
[Behind nginx](#a-hung-nginx), the bug remains.

**Test.** `TestRequestOfAClientUnmarksAllItsConnectionsButOneWithoutContact` covers the rule. Only the scripts use real balancers.

## A hung nginx

**Found by** a model that wrote none of the code, testing that fix. The bug is [open](../../../docs/known-issues.md#behind-nginx-the-transactions-of-a-hung-proxy-block-a-key-in-turn), and v0.2.1 has it.

**Symptom.** A TypeScript or Python client had 160 transactions queued for one key. One of its two nginx proxies was paused, and it continued through the other.
Another client's put took 5.6 to 10.1 s in eight runs, and a put failed in the longest. With HAProxy it took 1.2 to 2.3 s.

**Cause.** A limit marks only the holder's own connection, and nginx has one per call, so the mark reaches no waiter. The requests through the other proxy clear the shared mark.

**Why it remains.** The rule of 212195ec took 1.3 s here, but aborted the transactions of live clients. A node cannot tell these waiters from live ones
unless the client ID names the endpoint, or the clients send something on a waiting stream. Neither was built.

**Test.** `TestTransactionsBehindAHungProxyShareOneBlockingLimit` is the expected failure: a transfer waits 3.4 s behind 40 transactions. Its control has them on one connection.
