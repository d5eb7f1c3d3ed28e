# A canceled batch that waited as a duplicate was retried, and committed

**Found by** a model that wrote none of the code, testing the operator commands.

**Symptom.** `transaction cancel` printed `aborted`. The batch then got `CONFLICT`, and its client committed it under a new ID, in 10 of 10
rounds.

**Cause.** The coordinator ignored a cancellation unless the transaction could still abort. One that was already aborting, waited for its
record or kept an undelivered failure gave its client that retryable failure.

**Fix.** A cancellation makes `CANCELED` the failure of any abort, and ends a confirming read. If the client already has another failure, or
the coordinator is down, nothing can stop its retry. The command then prints `retryable` and exits with 6.

**Test.** The tests of `hazards/cancellation_test.go`, and `TestCancelReportsAbortedOnlyIfTheClientDoesNotRetry`, failed before. The
original script passes. An earlier run had once seen `committed` for a canceled ID that no client had committed. That is a read-only commit
whose response was lost: the client repeats it, because it has no effect. `TestCancellationThatFollowsACommitDecisionChangesNothing` checks
that the node and the outcome query agree on such a commit.

**Cost.** A client that loses its coordinator before it receives `CANCELED` still retries, because only that node knows of the cancellation.
