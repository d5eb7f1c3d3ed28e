# Python and TypeScript stayed on a failed node behind a balancer

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** Behind HAProxy in TCP mode, no call succeeded while the connection's node was paused, isolated or drained. In HTTP/2
mode, a feed on a paused node yielded nothing, and a commit waited for its whole timeout.

**Cause.** A failed probe only marked the endpoint, and a TCP balancer chooses a node only for a new connection. A gRPC proxy
routes each probe separately, so the probes said nothing about a stream.

**Fix.** The pool replaces a connection that does not serve, with a delay that doubles to 6 s, and keeps the old one for its
calls. A feed resumes after 3 s of silence, and reports repeated failures as its stall cause. A probe has no deadline, and
responses to later calls do not excuse it, so a probe that a proxy sent to the paused node cancels the waiting calls.

**Test.** `TestClientsLeaveAPausedNodeBehindATCPBalancer`, `TestClientsLeaveAnIsolatedNodeBehindATCPBalancer` and
`TestClientsLeaveAPausedNodeBehindAGRPCProxy`.

**Cost and limits.** If a gRPC proxy sends a call, but no probe, to the paused node before it notices the pause, that call still
waits for its timeout.

Three fixes of that limit were considered, and none was built. The client cannot tell such a call from a lock wait or a slow download.

| Option | Why not |
|---|---|
| Cancel an attempt at half of the timeout | A download or a lock wait that needs more than half would then fail every time |
| Repeat the request beside the first | It halves the bandwidth of a slow download, and a later step of a transaction cannot move to another stream |
| Use `Multiplex`, whose pings share the stream, as the Go client does | It would work, but replaces the transport of both clients |
