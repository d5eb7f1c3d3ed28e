# Client

## Transport: one stream per node, encoded by the caller

**Problem.** One process must drive 100,000 batches/s on the machine that also runs the cluster. A unary gRPC call costs
about 50 µs of CPU and a stream message about 30 µs, so requests have to share messages.

**Choice.** The calling goroutine encodes its request into a pooled buffer and queues it. One sender per node
concatenates the queued buffers into a frame. There is no batching timer: a frame holds what was queued while the
previous one was sent.

Encoding in the caller also settles two correctness questions. No other goroutine reads the caller's bytes, so a
cancelled call can return at once. And protobuf defines concatenation as merging, so consecutive steps of an interactive
transaction merge by appending bytes to the step that is still queued.

Considered and not built: the first caller sends the frame itself, which saves one goroutine switch. `SendMsg` blocks on
flow control and ignores the call's context, so a silent node would hold that caller.

**Measurements.** 8-operation batches of about 900 bytes, 512 closed-loop callers with `GOMAXPROCS=4`, against 3 stub
servers in another process that answer at once. The CPU figure is the whole client process, load loop included. The
32-core virtual machine was shared with other builds and its speed drifted by up to 50%, so compare within a column.
The variants ran alternately, 2 s each.

| Variant | Batches/s, 3 runs | CPU µs per batch | p99 ms | Allocations, bytes per batch |
|---|---|---|---|---|
| First version | 176k, 200k, 285k | 20.3, 18.6, 13.4 | 8.3, 7.6, 5.0 | 13, 1,610 |
| + sender yields once before a frame | 210k, 233k, 360k | 16.6, 16.0, 10.6 | 7.4, 6.3, 4.1 | 10, 1,500 |
| + pooled operation messages | 222k, 255k, 368k | 16.1, 14.6, 10.3 | 6.2, 5.3, 3.4 | 7, 380 |

I expected frames to fill by themselves under load. The allocation count showed that they did not: Go runs a woken
goroutine next, so the sender overtook the callers that were about to queue. One `runtime.Gosched` fixes that. It is
skipped when only one call is active, and with a single caller the three variants were within the noise of each other.

## Silence: ticks, not elapsed time

A paused or partitioned node closes no connection. gRPC keepalive has a minimum interval of 10 s, so the client pings on
the stream itself. A plain "no frame for 400 ms" rule is wrong in three cases:

| Case | Rule |
|---|---|
| The client process was paused | Silence is counted in handled ticks of 25 ms, so a pause of any length is one tick |
| A 16 MiB response is arriving | 4 KiB read from the socket counts as progress. Any byte would not do: HTTP/2 control frames come from the transport even when the service is stuck |
| A ping waits behind a 16 MiB request | Unanswered requests above 64 KiB extend the timeout. Progress of socket writes would not do: the kernel accepts megabytes for a stopped process |

Avoiding a node for new requests is harmless and starts at 150 ms. Giving up aborts its interactive transactions and
waits until 400 ms.

Measured on 6 node processes with 32 callers in zone a, each pausing 5 ms between batches, for 5 s with the fault at 1.5 s.
Every batch adds 1 to one counter. In every run no call failed and the counter equalled the number of successes.

| Fault | Slowest call, 3 runs | Retries |
|---|---|---|
| SIGSTOP of a node in zone a | 441, 440, 427 ms | 8, 11, 6 |
| SIGKILL of a node in zone a | 420, 430, 448 ms | 13, 20, 13 |
| SIGSTOP of the client for 2 s | 2.01 s each | 0, 0, 0 |

## A node that is cut off from its peers

Such a node answers pings, so it is not silent. I assumed that choosing the less busy of two nodes would avoid it. It
does the opposite: once the node refuses quickly, it is the least busy one.

An `UNAVAILABLE` answer alone is no evidence against a node, because the range may be the cause. The client now demotes
a node for 2 s when the same call then succeeds on another node. That also happens to every node at the moment a range
recovers, so a demotion only reorders the nodes of a zone and never sends requests to another zone.

Same load as above, with one node of zone a partitioned, alternating runs:

| Variant | Commits in 5 s | Retries | Slowest call |
|---|---|---|---|
| Least busy only | 5,713, 6,212, 6,067 | 650, 812, 888 | 1.9, 1.5, 2.2 s |
| With demotion | 9,111, 8,463, 8,947 | 25, 28, 24 | 1.9, 1.5, 1.9 s |

The slowest call did not improve. The cut-off node holds a request for 1.5 s before it declares a group unavailable, and
the client cannot tell that from a lock wait.

## Ambiguity

- A connection is never reopened, and a call changes from queued to sent under the connection's mutex. "Never sent" is
  therefore exact, and each ID is delivered at most once.
- If the node's timeout equalled the caller's, every timed-out commit would be ambiguous, because the definite answer
  would arrive just too late. The node gets the context's time less a reserve (a fifth, at most 1 s), and no attempt
  starts within the reserve.
- `AmbiguousCommitError` does not unwrap to its cause. The cause is `ErrUnavailable`, which promises "not committed",
  and the retry loop, the caller's or ours, would repeat the transfer.
- An unknown error reason and a response without a body count as ambiguous.
- Reads and `Check` conditions settle remembered ambiguous transactions first. `Add` and `PutIfAbsent` do not: they are
  serialized with the ambiguous transaction in either order, and one unreachable record would otherwise stop every
  transfer that credits the same fee account.

## Overload

A fixed retry count multiplies the load exactly when the cluster refuses it, and no retry turns the burst after a
failover into failures. Retries after a refusal draw on a budget of 1,000 that successes refill at 1 per 10. Outcome
queries are exempt, because giving up on one produces an ambiguous result.

## The first error ends an interactive transaction

Pipelined writes invite `txn.Put(...)` without an error check. If a write that the client itself rejects, such as an
oversized key, left the transaction usable, `Commit` would store a debit without its credit.
