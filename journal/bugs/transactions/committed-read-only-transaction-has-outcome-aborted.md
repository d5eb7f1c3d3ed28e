# GetOutcome reported a committed read-only transaction as aborted

**Found by** a model that wrote none of the code, testing transactions.

**Symptom.** A transaction only read, and its commit succeeded. `GetOutcome` of its ID then returned `ABORTED`. The reverse order
failed too: the commit succeeded after `GetOutcome` had returned `ABORTED`.

**Cause.** The coordinator answered such a commit from memory, and a missing outcome means an abort.

**Fix.** The commit writes a COMMITTED record at the timestamp of its reads, with the command of the two-round protocol, and
responds once that is replicated. The record is cleaned up as usual and leaves the outcome.

**Rejected.** Returning no ID from the Go client would leave gRPC clients, which know the ID from the start, with the
contradiction. Asking the coordinator's memory would fail after its crash.

**Tests.** `TestReadOnlyCommitHasItsOutcomeAfterItsCoordinatorCrashes` and
`TestReadOnlyTransactionCannotCommitAfterItsOutcomeWasAborted` failed before the fix. The finder's script exits 0.

**Cost.** A read-only commit takes one round of consensus instead of none, stores an outcome, and needs a majority of its record's
group. Without one it fails, through gRPC possibly with `AMBIGUOUS`. A rollback and a snapshot cost nothing. No format changes.
