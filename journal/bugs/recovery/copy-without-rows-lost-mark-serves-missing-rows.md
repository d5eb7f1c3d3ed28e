# A log-only store without its mark served missing rows

**Found by** a model that wrote none of the code, testing the fix for incomplete copies.

**Symptom.** The copy of a killed log-only node lacked `store/ROWS_LOST`. It took leases and reported acknowledged keys as absent.

**Cause.** That empty file was the only record that the store's flushes had omitted rows.

**Fix.** Each such flush includes or follows a metadata row. A store with the row but without the file is corrupt, so a copy is rejected
with the file's name, and an original is marked again. There is no cost.

**Limit.** A log-only store of an earlier release gets the row only at its first start after the upgrade.

**Test.** `TestStoreThatOmittedRowsDoesNotOpenWithoutItsMark`. The finder's script exits 0.
