# One write kept all reservations of a dead coordinator's transaction

**Found by** a model that wrote none of the code, testing [an earlier fix](reservation-waits-for-unavailable-record.md) on real processes.

**Symptom.** A transaction put one key and called `GetForUpdate` on another of the same group. Its coordinator and the majority of its record's group died. Adds to the second key failed for the whole outage.

**Cause.** The sweep released reservations only if the transaction had no Prepare in the group.

**Fix.** The lock table records which key and span locks a Prepare has taken, and the sweep drops the others of a stale transaction.

**Tests.** `TestReservationOfAFailedCoordinatorEndsBeforeItsWriteLocks` failed before the fix. `TestReleaseReservationsKeepsOnlyPreparedLocks` checks that replicated locks stay.

**Cost.** That of the earlier fix.

**Not covered.** A handover merged a transaction's span reservations with the span locks of its commit, until [a later fix](reservation-after-an-add-stays-exclusive.md).
