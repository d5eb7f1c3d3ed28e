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

**Not covered.** Nothing tells a silent client without heartbeats from an idle one, so `Transact` and older Go clients depend on their idle timeout.
