# A stale reservation after an add stays exclusive

**Found by** a model that wrote none of the code, testing [an earlier fix](one-write-keeps-a-stale-transactions-reservations.md) on real processes. **It is open.**

**Symptom.** A transaction added to a key and called `GetForUpdate` on it. Its coordinator and the majority of its record's group died. Other adds to that key failed for the whole outage.

**Cause.** A transaction has one lock per key. The reservation makes the add's lock exclusive, and the sweep keeps each lock that a Prepare has taken.

**No fix was tried.** Restoring the mode needs the key's bounds to be rebuilt, and an error there could admit an overdraft.

**Test.** `TestReservationOfAFailedCoordinatorEndsOnAKeyWithItsAdd` is expected to fail, and passes with a plain `Get`.
