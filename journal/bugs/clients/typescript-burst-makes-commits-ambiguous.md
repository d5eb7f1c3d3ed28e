# A burst made TypeScript commits ambiguous without a fault

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** Of 20,000 concurrent `commitBatch` calls on a healthy cluster, 78 to 2,067 ended in `AmbiguousCommitError`.

**Cause.** Probes waited behind the burst and timed out, so the client canceled the calls of healthy nodes. Each cancellation
added a query to the same backlog, and that query gave up after one timeout. `close()` also made sent commits ambiguous. Python
had the same probe and query.

**Fix.** TypeScript admits 256 calls at a time (`call_queue.ts`). A call frees its slot after 1 s, so that calls on an unavailable
range, or nested in a callback, do not block the others. In both clients, a response to a call ahead of the probe counts as
progress, silence is counted in ticks, the outcome is queried while any node serves, and `close()` keeps the connections for sent
commits.

That first design [collapsed with calls inside callbacks](typescript-queue-collapses-with-nested-calls.md).

**Test.** `TestBurstOfCommitsIsNeverAmbiguous`, and `lateOutcome` and `closeDuringCommit` of
`TestAmbiguityNeedsLostContactAndIsFinal`.

**Cost and limits.** A commit can return up to a minute after its timeout. The part of a burst that does not fit in the timeout
fails definitely.
