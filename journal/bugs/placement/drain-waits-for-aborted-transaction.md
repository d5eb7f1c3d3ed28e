# A drain waited for an aborted transaction

**Found by** a model that wrote none of the code, testing the operator's tools and the clients.

**Symptom and cause.** A coordinator keeps a failure for the client's next step, for twice the idle timeout, and the drain counted that as an open transaction.

**Fix.** It counts only transactions that have not ended or still hold locks.

**Test.** `TestDrainWaitsForNoAbortedTransaction` failed before.

**Cost.** That client may see a closed connection instead of the reason for the abort.
