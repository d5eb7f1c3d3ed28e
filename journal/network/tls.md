# TLS on the event loops' sockets

## Problem

Peer and direct-stream sockets are read by the event loops and written without blocking, because a hand-off between
goroutines costs about 50 µs of CPU ([event-loop.md](../performance/event-loop.md)). `tls.Conn` expects a blocking connection, and a
write that times out corrupts it.

## Options

| Option | Result |
|---|---|
| A reader and a writer goroutine per TLS connection | Not built. It brings back the hand-off per frame |
| Kernel TLS, or a record layer of our own | Not built. `crypto/tls` exports its traffic keys only through the debugging key log, and key updates and alerts would be ours to get right |
| `crypto/tls` on memory after the handshake | Chosen. `tlsconn.BenchmarkFrame` encrypts and decrypts 1,000 bytes in 1.6 µs with 2 allocations, on a busy machine |

It rests on two facts in the source of `crypto/tls`. A temporary read error is not sticky and keeps a partial record, so
"no more input" is `os.ErrDeadlineExceeded`. Writes go to a buffer and never fail halfway; the caller drains that buffer.

The trap is data that has left the kernel, for which no event follows. The handshake reads ahead, so a client's first
ping could sit in `crypto/tls` for ever. The handshake therefore reads exactly to the end of each record, and ALPN
replaces the preface, which could have shared a record with the first frame. Draining once after the handshake was
the alternative, but it calls the stream from a goroutine other than the loop's.

With 3 nodes at 10,000 transfers/s, on a machine with a load average of 60 to 80, the CPU per transfer was 376, 352 and
346 µs without TLS and 389, 385 and 389 µs with it. The latencies of those runs were noise.

## Roles

- **Four ordered roles** make each check one comparison. A node can do anything through the peer protocol, so keeping it out
  of the admin calls would protect nothing.
- **The check is in gRPC's tap handle**, which sees every method before a message is read. An interceptor runs after a
  unary request was decoded.
- **A refused commit is `INVALID_ARGUMENT`.** gRPC makes `PERMISSION_DENIED` of a proxy's HTTP 403, so it cannot be a definite
  code. `FAILED_PRECONDITION` could, but a raw client may read it as a duplicate of a transfer that has committed.
- **A reader has no transactions and no `GetOutcome`.** The first take locks and the second aborts.

## Open connections

Verifying only at the handshake would let a removed CA keep its connections for ever. Each read and write now checks the
expiry and that the chain's root is still trusted, without a signature. That needs no list of connections. A full CA rotation
under 1,000 transfers/s failed none of 20,114.

## Reporting a refusal

In TLS 1.3 the client's handshake succeeds before the server has checked it, and gRPC keeps only the text of the later
alert. The client therefore inspects its first read. The server lingers after a refusal, because a close with unread bytes
resets the connection and can lose the alert. It answers plaintext with an alert too, so that client can name the cause
without the node parsing HTTP/2 for it.

The client gives up only if most nodes refuse it. One node with an expired certificate must not turn a short network
fault into failed calls.

## Found on the way

- `poller.Socket` took its read lock twice when a stream wrote from `Consume`. A `Close` between the two stopped the loop
  for ever. A test reproduced it before the fix.
- `bench` with a writer's certificate retried for two minutes and then blamed the leaseholders.
