# A delayed batch without an ID landed at any time on a stream

**Found by** a model that wrote none of the code, testing the clients, as the remainder of [the same fault in unary calls](commit-without-id-lands-after-its-call.md).

**Symptom.** A batch with a timeout of 1 s reached `Multiplex` or the direct stream 2 s late, and committed. No read was final, and its caller had no ID for `GetOutcome`.

**Cause.** `timeout_microseconds` starts on arrival, and one request of a stream has no reset.

**Fix.** Both streams refuse a batch without an ID with `INVALID_ARGUMENT`, as they do a step. An ID has an absolute deadline.

**Why nothing else works.** Take two runs. In one, the client sends a batch, gives up, and the batch arrives an hour late. In the other, it sends the batch an hour later.
If the node receives the same bytes at the same times, it commits in both or in neither.

| Path | Can the node tell the runs apart? |
|---|---|
| Direct stream | No. It has no frame that a client must answer, so a new one would break the same programs |
| `Multiplex` | No. The stream stays open for its other requests, and the library answers pings. Pings would cover only a caller that cancels the whole stream |
| `CommitBatch` or `Transact` through an HTTP/2 proxy | No. The proxy starts the relative timeout on arrival. Pings, settings and flow control end at the proxy, and a client sends nothing in reply to headers. The caller's reset can be in a later packet |

**Still open: the proxy.** A proxy need not identify itself, so the only remedy is to refuse every commit without an ID, on direct connections too.
That would break the `grpcurl` call in the documents and each program that uses the unary call in its simplest form, for which reads are final today.
Refusing calls with `via` or `x-forwarded-for` would break some proxied programs and leave the others exposed. Neither was tried.
`TestProxiedCommitWithoutAnIDIsNotExecutedAfterItsCallHasEnded` shows the fault with a proxy that forwards timeouts and resets correctly, as an expected failure.

**Tests.** `TestMultiplexedCommitWithoutAnIDIsNotExecutedAfterItsTimeout` fails on both streams without the fix. Other tests that sent such batches give them IDs.

**Cost.** A break for programs on generated stubs that send batches without IDs on a stream. The changelog has the upgrade step.
Every released Go client sends IDs, and no example uses a stream of requests.
