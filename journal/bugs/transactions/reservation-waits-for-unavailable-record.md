# A dead coordinator's reservation waited for an unavailable group

**Found by** a model that wrote none of the code, testing transactions on real processes.

**Symptom.** A transaction had only called `GetForUpdate` when its coordinator and the majority of its record's group died. Every add to that key, in a healthy group, failed for the whole outage.

**Cause.** Only a recovery removed the locks of a stale transaction, and a recovery needs the record's group.

**Fix.** The sweep releases a stale transaction that has no Prepare and no replicated state in the group. No commit depends on such locks: a lease move drops them too.
That covers the span locks of scans with `for_update`. Replicated locks still need the outcome.

**Test.** `TestReservationOfAFailedCoordinatorEndsWithoutItsRecordGroup`: without the fix, both puts reach their deadline. The finder's script exits 0.

**Cost.** A transaction of a wrongly suspected coordinator can lose its reservation shortly before the recovery would abort it.
