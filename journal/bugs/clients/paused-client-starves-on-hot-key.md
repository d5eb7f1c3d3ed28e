# After a pause, a client's transactions starved on a hot key

**Found by** a model that wrote none of the code, testing [the fix for busy clients](busy-client-never-commits-a-transaction.md), of which it is a regression.

**Symptom.** After a pause of 1 s, a `GetForUpdate` and `Put` beside 500 adds/s conflicted in over 60 attempts, until its deadline.

**Cause.** For 5 s after a silence, the node ignored `for_update`, so that a further silence need not abort the transaction. Only a reservation lets it pass a stream of adds.

**Fix.** `for_update` always reserves. A silence releases the reservations of a transaction that has sent no Prepare, and leaves it open, because its commit validates its reads.
One that still waits for a reservation is aborted: otherwise each waiter of a vanished client would hold the key for 800 ms in turn.

**Rejected without a trial.** Ending the deferral at a conflict would let one contended key abort all transactions of a busy client.

**Tests.** `TestSilentClientLosesItsReservationsAndCanTakeThemAgain` failed before the fix. `TestReleaseOfReservationsHasNoEffectAfterAPrepare` covers a delayed release.
The scripts for paused, busy and vanished clients exit 0.

**Cost.** One more peer message.
