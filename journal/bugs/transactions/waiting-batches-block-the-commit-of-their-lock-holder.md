# Waiting batches kept a node from reading their lock holder's commit

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** 200 batches of 400 KB waited for a key. The commit of its holder, on the same stream, hung until the idle timeout aborted it.

**Cause.** A stream was not read above 64 MiB or 65,536 unanswered requests, although these waited for a request behind them.

**Fix.** While a stream has open transactions, it is read up to twice those limits. Above the limits themselves, only later steps and
outcome queries run, and other requests get `OVERLOADED`.

**Test.** `TestStreamReadsTheCommitThatItsOtherRequestsWaitFor` hangs without the fix. Its first version held the key with a read for
update, whose lock is not replicated, and twice got a conflict on busy cores. It holds a write lock instead. The finder's script exits 0.

**Cost.** Such a stream rejects requests that it would have delayed.
