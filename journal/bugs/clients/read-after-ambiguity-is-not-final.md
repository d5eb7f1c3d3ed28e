# A read after an ambiguous Python or TypeScript commit was not final

**Found by** a model that wrote none of the code, comparing the guides with the brief.

**Symptom.** A commit in transit landed after its caller had received `AmbiguousCommitError`, or `KeyboardInterrupt`, and had read
the key as absent.

**Cause.** A refused query or `close()` raised the error before the deadline in the transaction's ID. An interrupt returned at
once.

**Fix.** Both clients raise the error only after that deadline, as Go does. Python records an interrupted commit, and decides it
with `GetOutcome` before any later attempt.

**Test.** `readAfterAmbiguity` of `TestAmbiguityNeedsLostContactAndIsFinal`, and `readAfterInterrupt` of
`TestPythonClientSurvivesSignalHandlers`.

**Cost and limits.** After an interrupt, only reads of the same `Client` are final before the deadline.
