# A stale reservation after an add stayed exclusive

**Found by** a model that wrote none of the code, testing [an earlier fix](one-write-keeps-a-stale-transactions-reservations.md) on real processes.

**Symptom.** A transaction added to a key and called `GetForUpdate` on it. Its coordinator and the majority of its record's group died. Other adds to that key failed for the whole outage.

**Cause.** A transaction has one lock per key. The reservation made the add's lock exclusive, and the sweep kept each lock that a Prepare had taken.

**Fix.** A lock also records the mode of its Prepares, to which the sweep returns it. An earlier analysis assumed that the key's bounds must then be rebuilt.
They need not be: the holder of a reservation is alone on its key, so it suffices that its adds keep updating them.

**The same mistake elsewhere.** A stale transaction now keeps what a new leaseholder would rebuild from the log. Before, these stayed too:

- The exclusive mode of a reserved key with a condition.
- The span locks of a validation in pieces that never finished.
- Span reservations that a handover had merged with the span locks of a commit.
- The leaseholder's entry for a transaction whose writes had moved away, with its share of the lock budget.

**Tests.** `TestReservationOfAFailedCoordinatorEndsOnAKeyWithItsAdd` and the five tests in `leaseholder/stale_reservation_test.go` failed before the fix.
One of them checks that the stale debit still excludes an overdraft. In the finder's script, the adds now commit.

**Cost.** None beyond that of the earlier fix.
