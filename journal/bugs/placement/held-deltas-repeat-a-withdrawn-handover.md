# Held deltas made placement repeat a handover several times a second

**Found by** a model that wrote none of the code, attacking the limits on held deltas. No release had this bug.

**Symptom.** While a pending add held many deltas, the directory reached version 203 in 31 s.

**Cause.** The source withdrew a handover of such keys right after its dry run, and placement has no backoff. A request can also allocate a temporary group, whose ID is never reused.

**Fix.** The source repeats the dry run until its 5 s timeout, as it does beside an unhealthy replica, and proceeds if the sums are stored by then.

**Tests.** `TestHandoverProceedsOnceTheSumsOfItsDeltasAreStored` and the extended `TestHandoverOfManyHeldDeltasIsWithdrawnBeforeItsFreeze` fail without the fix.
The finder's run on real processes was not repeated.

**Cost.** The request is pending for longer, and placement balances no load while one is.

## Two related suspicions

- A read aborts a commit that has long waited for a lock, whatever its priority. That starved no writer in the simulation, with syncs of up to 200 ms and adds held
  for up to 2.5 s: a retry keeps its priority and wounds the younger holders. `TestReadsThatAbortAWaitingCommitDoNotStarveIt` keeps one such case.
- Sums are stored below the disk reserve. That is unchanged: their adds have committed, each checkpoint would write the deltas again, and a deletion of the key waits for the sums.
  Whether the largest backlog can fill a small reserve was not measured.
