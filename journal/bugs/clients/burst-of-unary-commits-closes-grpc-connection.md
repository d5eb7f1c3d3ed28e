# A burst of large gRPC commits closed their connection

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** One channel sent 450 concurrent `CommitBatch` calls of 1 MiB. The node reset the connection in 3 of 3 bursts, so 1,316 of 1,350 large commits and 24
unrelated small ones had an unknown outcome.

**Cause.** A regression of [the buffer budget](slow-clients-exhaust-memory.md), whose only remedy above 384 MiB was to close a connection. A client interleaves its
streams, so no message is complete until nearly all have arrived.

**Fix.** Above 128 MiB of such messages, the node refuses the unary or `Transact` call whose large message is arriving (`frontend/grpc_upload.go`), and the others finish.

**Rejected.** Backpressure needs an initial stream window of about 64 KiB, which gRPC sets per server. It would limit `Multiplex` to 64 KiB per round trip.
The code `ABORTED` promises that no request with the ID commits, and the ID of an unread message is unknown. The refusal therefore has the code
`RESOURCE_EXHAUSTED` and the reason `OVERLOADED`.

**Result.** With a first limit of 256 MiB, the finder's script had 304 commits, 542 `ABORTED`, 504 such refusals, and none of 5,001 small commits failed. It accepts only `ABORTED`, so it still reports a fault.

**Test.** `TestConcurrentUploadsAreRefusedWithoutClosingTheirConnection` failed with a reset connection. `TestIncompleteMessagesAreBoundedAcrossConnections` sends its
gRPC message on `Multiplex`, which is the call that can still cost its connection.

**Cost.** One goroutine per received unary request or step.
