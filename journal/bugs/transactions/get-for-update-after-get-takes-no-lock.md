# GetForUpdate took no lock after a Get of the same key

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** Another writer of the key did not wait, and the transaction then failed with a conflict.

**Cause.** The coordinator answered a repeated read from its cache, whether or not it was for update.

**Fix.** It records which keys it has reserved, and reads any other again. If the key has changed since the first read, that read conflicts at once.

**Test.** `TestGetForUpdateLocksAKeyThatWasAlreadyRead` failed before the fix. The finder's script exits 0.

**Cost.** One round trip for such a read.
