# A commit without an ID landed long after its call had ended

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** A TCP connection stalled with 50 `CommitBatch` calls of 500 ms. A read 12 s later found none of their keys. The connection resumed, and 49 committed.

**Cause.** A gRPC timeout is relative, and the node derived the transaction's deadline from the arrival. The caller's `RST_STREAM` only raced with the commit.
`Transact` had the same fault.

**Fix.** Such a call waits for the acknowledgement of an HTTP/2 ping that is sent after its arrival (`frontend/grpc_confirmation.go`). The reset of an ended call
precedes that. A call that runs was thus still open on arrival, and its deadline is at most one timeout after its end.

**Rejected without a trial.** Requiring an ID breaks existing programs. Deducting the time since the last contact would give the exact deadline, but needs constant
pings on idle connections, and refuses the first commit of a library that does no I/O while idle.

**Tests.** `TestCommitWithoutAnIDIsNotExecutedAfterItsCallHasEnded` fails for both calls without the wait. `TestOnlyALaterPingConfirmsACall` covers shared pings.
The finder's script has no late commit in 150 calls. Only Go's gRPC library was tested with a stall.

**Cost.** One round trip to the client per call without an ID, or up to two behind another call's ping.

**Still open.** A commit can land within one timeout after its call has ended. Streams and HTTP/2 proxies have [their own entry](batch-without-id-lands-late-on-a-stream.md).
