# Python committed twice after an error in a signal handler

**Found by** a model that wrote none of the code, testing the clients. v0.1.2 and v0.2.0 have it.

**Symptom.** A signal handler called a client during a commit, and did not catch that call's `RequestError`. The interrupted `commit_batch` then returned success and had added
its amount twice, in 11 of 26 runs, or raised a definite error although it had committed. It needs no fault.

**Cause.** The client recognized the result of an attempt by the exception's class. It took the handler's error for the node's proof of an abort, and retried under a new ID.

**Fix.** Each error carries the call that it came from. Only a call's own error is retried or ends its commit, also in the outcome queries and the feed, which had swallowed the handler's.
While a commit may have taken effect, any other error of the package leaves as `AmbiguousCommitError` with that commit's ID. That includes a handler's own `AmbiguousCommitError`, whose ID the caller would have resolved instead.

**Rejected.** Marking an error when it leaves a public method misses one that a handler constructs. The traceback cannot tell a handler from a transaction's callback.

**Test.** `client_error_at_each_point` of `TestPythonClientSurvivesSignalHandlers` raises such an error at every point of both kinds of commit, and compares the balance. It failed without the fix.

**Limit.** A signal can also arrive in the caller's own code, within the same `try`. No library can prevent that, so the guide says to catch such errors in the handler.
