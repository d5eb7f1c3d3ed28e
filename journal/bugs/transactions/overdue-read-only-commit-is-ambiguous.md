# An overdue read-only commit was ambiguous

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** A read-only commit step whose `deadline_microseconds` was over a minute past got `AMBIGUOUS` from a healthy cluster.

**Cause.** The coordinator waits for the record until a minute past the step's deadline, so the call had expired when it started.

**Fix.** That minute starts no earlier than the call. The outcome query for a step without an open transaction had the same mistake.

**Test.** `TestReadOnlyCommitLongPastItsClusterDeadlineIsNotAmbiguous` failed before the fix.
