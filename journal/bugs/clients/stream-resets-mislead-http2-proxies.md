# Stream resets misled nginx and HAProxy

**Found by** a model that wrote none of the code, testing the clients, and confirmed by another.

| Proxy | Symptom, with Python's grpcio | Cause |
|---|---|---|
| nginx 1.22, default settings | After three expired calls with a timeout of 2 ms, all three nodes were marked as down, and 1,199 further calls failed | gRPC's server resets a stream with `CANCEL` at its deadline |
| HAProxy 2.6 with `proto h2` | Of 100 `Transact` calls with a failed condition, 99 got `CANCELLED`. So did all 100 that committed, after their responses | The server follows its status with a reset if the client has not closed its side. HTTP/2 permits that, but HAProxy discards the status |

Neither gives a wrong definite answer. With `max_fails=0`, nginx served all 300 later calls. A client that closed its side after the commit step got all 200 statuses through HAProxy.

**Attempt.** grpc-go has no setting for either reset. A build that removed the second from the connection's output delivered all 200 statuses. It was not kept:
that reset is what stops a client's upload to an ended call and frees its stream, and only one library was tried without it.

**Fix.** `resetFilter` rewrites the connection's output. The reset of an expired call without response headers becomes the status `DEADLINE_EXCEEDED`, whose header block has only
literals, so gRPC's HPACK table stays valid. The reset after a status waits for 1 s, and is omitted if the client has closed the stream by then, as gRPC libraries do at once.
It leaves with the next output, so the connection still has one writer.

**Tests.** `TestExpiredCallEndsWithAStatusInsteadOfAReset` and `TestNoResetFollowsTheStatusOfTransact` failed without it. A fuzz test splits the output at every offset.

| With real proxies and grpcio | v0.2.0 | Fixed |
|---|---|---|
| Gets through nginx after expired calls, with and without `keepalive` | 0 of 300 | 300 of 300 |
| Right statuses of an open `Transact` through HAProxy | 0 of 200 | 200 of 200 |

**Costs and limits.** A client that ignores a status can upload its stream's window for 1 s longer, which the node discards. Each gRPC call has one more map entry; the direct stream has none.
A call that expires after its response headers still gets a reset, because its last message may be incomplete. If a peer lowers its header table size, and an expiry is the
next response, that block lacks the size update. nginx accepts that; a strict decoder would close the connection.

## A canceled transaction committed

**Found by** a model that wrote none of the code, testing the clients of v0.2.0. The lost status was not only a matter of availability: behind HAProxy, Python took an operator's
cancellation for lost contact, retried, and committed in 19 of 20 runs. With the fix, the finder's script has 0 of 15 in Python and in TypeScript.
