# An interrupted import waited for its input

Found by a model that wrote none of the code, reading the operator's tools.

**Symptom.** After an interruption, an import from a silent pipe did not return.

**Cause.** The read of the input ignored the context.

**Fix.** The import waits for the read or the end of its context, which a failed write also ends. That costs one goroutine per chunk.

**Test.** `TestInterruptedImportDoesNotWaitForItsInput` failed before.
