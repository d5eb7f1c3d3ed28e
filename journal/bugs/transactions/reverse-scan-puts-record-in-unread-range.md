# A reverse scan put the record in a range that it did not read

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** A transaction that deleted the last row of a span never committed while the span's first range was unavailable.

**Cause.** The Go client and `Transact` took the span's start as the record key, in either direction.

**Fix.** Both call `ChooseScanRecordKey`, which takes a key just below the end for a reverse scan.

**Test.** `TestReverseScanPutsTheRecordAtTheEndOfItsSpan` failed before. The finder's script passes.

**Cost.** The ID of such a transaction is 8 bytes longer than its span's end.
