# An ID committed after its message had exceeded the element limit

**Found by** a model that wrote none of the code, testing the API.

**Symptom.** A batch of 270,000 operations got the definite `OUT_OF_RANGE`. A smaller batch with the same ID then committed.

**Cause.** The message is refused before it is decoded, so no coordinator saw its ID. The first step of `Transact` had the same gap.

**Fix.** The frontend reads only the `transaction_id` field, and submits the error as a rejection of that ID.

**Test.** `TestIDCannotCommitAfterItsMessageExceededTheElementLimit` failed before the fix. The finder's script exits 0.

**Cost.** One more pass over such a message.

`PERMISSION_DENIED` had [the same gap](id-commits-after-permission-denied.md).
