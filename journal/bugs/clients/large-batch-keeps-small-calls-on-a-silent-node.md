# A large batch kept small calls on a silent node

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** A node paused with a batch of 5 MiB outstanding. All 20 small calls on that connection timed out after 3 s.

**Cause.** A ping waits behind an upload, so large requests extend the silence timeout of the whole connection.

**Fix.** If another node is usable, small reads and batches fail over after `SilenceTimeout`. The connection stays for the rest.

**Test.** `TestLargeRequestKeepsNoSmallCallOnASilentNode` failed before. The finder's script passes.

**Cost.** A small batch behind a slow upload to a healthy node is aborted and repeated.

## Interactive transactions

They still waited, because failing their steps would have aborted them behind each slow upload.

**Fix.** With [progress frames](slow-uplink-counts-as-a-silent-node.md), a slow upload is no silence. Transactions without a large step outstanding therefore fail over with the small calls.
Their rollbacks stay queued.

**Measured** beside a batch of 8 MiB on an uplink of 4 MiB/s, once per kind of stream. A transaction committed 0.4 s after its node paused, and needed one attempt without the pause.
Before, its retry on a direct stream ended after 6.2 s.

**Replaced.** A ping on a new connection also told a silent node from a slow upload, but not behind a load balancer.

**Tests.** `TestLargeRequestKeepsNoTransactionOnASilentNode` was the expected failure. `TestFailureOfSmallStepsKeepsRollbacksAndUploadingTransactions` covers the choice of steps.

**Cost.** Such a transaction can also fail, retryably, behind a slow upload to an older node, or if a stream at its limits gets no frame for 400 ms.
