# A paused node started a commit without an ID late

**Found by** a model that wrote none of the code, attacking [the confirmation of calls](commit-without-id-lands-after-its-call.md).

**Symptom.** A node got SIGSTOP under `CommitBatch` calls of 250 ms. Another node read their keys as absent 350 ms after the calls had ended. After SIGCONT, some existed.

**Cause.** `confirmCall` returned the rest of the timeout as a duration, which the node added to a later reading of its clock. A pause between the two
moved the deadline by its whole length. `Transact` had the same interval.

**Fix.** `confirmCall` creates the transaction ID before the pings. Its deadline is in cluster time, and leaseholders enforce it.
The ID travels in `Submission.GeneratedID`. In the request, it would make the errors of a starting node ambiguous, although no other delivery can have it.

**Elsewhere.** The Go client reads its cluster clock before the remaining time, so a pause there only shortens a deadline.

**Tests.** `TestPauseAfterAConfirmationDoesNotExtendTheTimeout` checked the duration, which no longer exists. It now runs both handlers on a simulated cluster and reads the key.
All six cases with a pause of at least the timeout committed before the fix. The finder's script had a late commit in its 26th pause before, and none in 150 after.

**Cost.** None.
