# The Go client retried a canceled transaction after its idle timeout

**Found by** a model that wrote none of the code, testing the operator commands.

**Symptom.** A body that resumed 6 s after `transaction cancel` ran again and committed.

**Cause.** The client failed the attempt by itself, and ignored the response to its rollback. The node also forgot the failure after twice
the idle timeout, which affected every client.

**Fix.** Each event loop keeps its latest 1,024 canceled IDs, and fails every later step of them with `CANCELED`, also a rollback. After a
retryable failure of its own, the Go client waits for that response.

**Test.** `TestCanceledIdleTransactionFailsItsNextStepAfterAnyPause` and `TestCancelReportsAbortedOnlyIfTheClientDoesNotRetry` failed
before. The original script passes.

**Cost.** One round trip before the retry of an interactive transaction that the client itself has failed with `ErrUnavailable`.
