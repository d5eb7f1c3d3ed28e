# A decline aborted younger open adds, and waited for older ones

**Found by** a model that wrote none of the code, testing [the fix for declines on hot keys](decline-after-hot-read-conflicts-until-deadline.md), of which it is a regression.

**Symptom.** A transaction reserved a key, added to a fee account and failed a debit. It aborted a younger open transaction that had only added to the fee account.
Beside an older one, it kept its reservation for 250 ms in each attempt, and then conflicted.

**Cause.** The confirming read named its transaction in order to pass its own locks. That made it wait for open writers, and wound them.

**Fix.** That read raises the commit timestamps of open writers, as a read outside transactions does. Its wounds apply only to staged transactions.

**Rejected without a trial.** Without any wound, a staged transfer that locks the fee account and waits for the reservation would block the read in every attempt.

**Test.** `TestFailedConditionAfterALockingReadPassesOpenAdds` failed before the fix. The finder's script exits 0.

**Cost.** One more field in three peer messages. The read still aborts a younger staged commit that waits for a lock.
