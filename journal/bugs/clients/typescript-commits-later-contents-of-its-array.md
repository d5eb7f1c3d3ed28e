# TypeScript committed what the caller's array held later

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** A caller refilled one array for three concurrent `commitBatch` calls. All three succeeded, two transfers were lost,
and one was applied three times.

**Cause.** `commitBatch` built its request after an `await`, and again for each retry. `addOperations` and both Python equivalents
kept mutable operations too, and the TypeScript generators of scans and feeds read their options at the first iteration.

**Fix.** Every call validates and copies its arguments before it returns or yields: `copyOperations` and `copy_operations`, and
plain functions in front of the generators.

**Test.** `overwrittenOperations` and `overwrittenSpans` of `TestClientsCommitExactlyWhatTheyWereGiven`.

**Cost and limits.** One more copy of each key and value.
