# A late TypeScript step rejected a commit that was sent

**Found by** a model that wrote none of the code, reading the TypeScript client.

**Symptom.** `runTransaction` threw the definite `LimitExceededError` although the transaction had committed. A task that the
callback had not awaited read an oversized key while the commit was in flight.

**Cause.** The refusal of that step rejected all pending steps, the commit included.

**Fix.** A step after the callback's return never reaches the stream. It fails the transaction only until the commit is sent.

**Test.** `TestClientsCommitExactlyWhatTheyWereGiven/typescript/stepAfterCommit`, which showed the wrong answer without the fix.
