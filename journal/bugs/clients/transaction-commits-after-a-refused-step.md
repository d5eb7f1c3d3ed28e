# TypeScript and Python committed after a refused step

**Found by** a model that wrote none of the code, testing the clients. It read the Python case in the code.

**Symptom.** A TypeScript callback that did not await its reads committed a debit without its credits. In Python, a caught
`TypeError` in the first step returned success with nothing committed. A generator or `async def` callback succeeded without
running.

**Cause.** Only failures of the stream ended the transaction. Nothing looked at pending reads, or at the type of the callback's
result.

**Fix.** Any exception of a transaction's method fails it (`runStep`, `_record_failure`). The commit is refused beside a pending
read, and after a callback that returns a generator or, in Python, an awaitable.

**Test.** `refusedStep`, `pendingRead` and `generatorCallback` of `TestClientsCommitExactlyWhatTheyWereGiven`.

**Cost and limits.** A task that the callback did not await, and that first uses the transaction after the commit was sent, is
refused, but cannot undo that commit.
