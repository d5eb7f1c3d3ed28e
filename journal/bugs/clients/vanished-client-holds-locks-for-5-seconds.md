# A silent client's locks stayed for 5 seconds

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** After a client with an open transaction was paused, a debit of its key waited 4.9 s. The promise is 1 s.

**Cause.** Only the idle timeout noticed a client that left its connection open. The promise's test had shortened that timeout to 300 ms.

**Fix.** A transaction can announce heartbeats, and the node rolls it back after 800 ms without input on its stream. The node counts
checks and not elapsed time, and unread or incomplete input counts as received, so neither its own pause nor a long upload is silence.
The Go client always announces them, and pings after 100 ms without a request. A shorter idle timeout would have aborted live clients between two calls.

**Tests.** `TestMissingHeartbeatsRollBackOnlyTheTransactionsThatAnnouncedThem` failed before the fix.
`TestHeartbeatsOfTheGoClientKeepAnIdleTransactionOpen` covers the client. The finder's script exits 0.

**Cost.** A Go program that stalls for over 0.6 s can lose its open transactions, with a retryable error. Its connection pings until the
deadline of its last transaction. The API has one more field.

## Clients without heartbeats

`Transact`, and `Multiplex` without that field, still depended on the idle timeout.

**Fix.** The node inserts HTTP/2 pings between gRPC's frames while a connection has open transactions, and rolls those back after 800 ms without input.
gRPC's own keepalive has a minimum of 1 s and closes the connection. Its server ignores the acknowledgement of an unknown ping (`handlePing`).

**Rejected without a trial.** Aborting only for a waiter would not release the locks without a reader, which the promise includes.

**Tests.** `TestGRPCClientKeepsItsLocksOnlyWhileItAnswersPings` failed before the fix. `TestPingSplitsNoFrameAndNoHeaderBlock` and
`TestSilenceTimeoutGrowsOnlyWithLargeUnacknowledgedOutput` cover the framing and the times.

**Cost.** Ten pings per second and connection. A program whose gRPC library does no I/O for over 0.65 s, such as Node.js with a blocked event loop, can lose its open transactions, with a retryable error.

**Still open.** The direct stream has no frame that a client must answer, and an HTTP/2 proxy answers pings itself. Nothing there distinguishes a silent client from an
idle one, unless it announces heartbeats. `TestSilentDirectStreamWithoutHeartbeatsLosesItsLocks` is expected to fail.

**Attempt.** A build deferred the write locks of every transaction without heartbeats on a direct stream. Live clients then lost pipelining and their locks too, which
`TestMissingHeartbeatsRollBackOnlyTheTransactionsThatAnnouncedThem` refuses. It would also leave `for_update` locks and proxies uncovered, and was not kept.
