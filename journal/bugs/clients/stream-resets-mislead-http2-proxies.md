# Stream resets mislead nginx and HAProxy

**Found by** a model that wrote none of the code, testing the clients, and confirmed by another. Both faults are open.

| Proxy | Symptom, with Python's grpcio | Cause |
|---|---|---|
| nginx 1.22, default settings | After three expired calls with a timeout of 2 ms, all three nodes were marked as down, and 1,199 further calls failed | gRPC's server resets a stream with `CANCEL` at its deadline |
| HAProxy 2.6 with `proto h2` | Of 100 `Transact` calls with a failed condition, 99 got `CANCELLED`. So did all 100 that committed, after their responses | The server follows its status with a reset if the client has not closed its side. HTTP/2 permits that, but HAProxy discards the status |

Neither gives a wrong definite answer. With `max_fails=0`, nginx served all 300 later calls. A client that closed its side after the commit step got all 200 statuses through HAProxy.

**Attempt.** grpc-go has no setting for either reset. A build that removed the second from the connection's output delivered all 200 statuses. It was not kept:
that reset is what stops a client's upload to an ended call and frees its stream, and only one library was tried without it.
Replacing the first with a status was not tried. It means inserting headers beside gRPC's own HPACK state.

**Tests.** `TestExpiredCallEndsWithAStatusInsteadOfAReset` and `TestNoResetFollowsTheStatusOfTransact` show the two resets, as expected failures. They run no proxy.
