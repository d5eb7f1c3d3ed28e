# A closed pipe killed a write command

**Found by** a model that wrote none of the code, testing the operator's tools and the clients.

**Symptom and cause.** `parakv put ... | true` committed and died of SIGPIPE, which only `export` and `node start` handled.

**Fix.** Every command handles it.

**Test.** `TestClosedOutputPipeGivesADocumentedExitCode` failed before.

**Cost.** `scan | head` prints an error.
