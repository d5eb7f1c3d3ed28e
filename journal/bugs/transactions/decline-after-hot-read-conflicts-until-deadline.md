# A decline after a read of a hot key conflicted until its deadline

**Found by** a model that wrote none of the code, testing transactions on real processes.

**Symptom.** A transaction read a key with 200 adds/s, and then failed a condition on an idle key. All 71 attempts got a conflict, also with `GetForUpdate`.

**Cause.** The abort released the reservation before the confirming read. The adds that had waited for it changed the key first, so that read never shared a snapshot with the earlier one.

**Fix.** A transaction with a reservation stops its steps at once, but defers the messages of its abort until it has confirmed the condition. A wound, a step's deadline or 250 ms
end the deferral, so it cannot be part of a deadlock. The confirmation then starts again without locks.

**Rejected without a trial.** Reading only the conditions' keys would still conflict if one of those is hot too, such as a fee account.

**Tests.** `TestFailedConditionAfterALockingReadOfAHotKeyIsNoConflict` failed before the fix, in five of its six cases. `TestDelayedConfirmationOfAConditionReleasesItsLocks` covers the bounds. The finder's script exits 0.

**Cost.** Such a decline keeps its locks for one more read. That read [also waited for open writers](decline-aborts-or-waits-for-open-adds.md).
