# Slowly sent or unread messages exhausted a node's memory

**Found by** a model that wrote none of the code, reading this journal, which listed it as "still unbounded".

**Symptom.** Any role could make a node hold 32 MiB for each incomplete message, and 16 MiB for each unread response.

**Cause.** The limits applied to one stream. A node's budgets counted a request only between its decoding and its response. gRPC has no
limit across streams: it extends a stream's window to the whole message, and keeps a response after its handler has returned.

**Fix.** One budget per node, with an account per connection (`frontend/buffer_budget.go`). It counts the input of direct streams, the
DATA frames that gRPC has received and not decoded, the steps that `Transact` reads ahead, queued responses, and those that gRPC has
not sent. Above 192 MiB, large reads are rejected and stalled connections closed. Above 384 MiB, the costliest are closed in any case.
A node also has at most 32,768 gRPC calls, plus one for each connection.

**Rejected.** Pausing a gRPC connection at the limit: its streams are interleaved, so none of their messages could then finish.

**Wrong guess.** The first version counted buffers of gRPC's default pool, which rounds 33 KiB up to 1 MiB. Responses have exact buffers instead.

**Tests.** `TestIncompleteMessagesAreBoundedAcrossConnections` and `TestUnreadResponsesAreBoundedAcrossCalls` failed before the fix.
`TestMultiplexShedsReadsThatTheClientDoesNotReceive` failed once on busy cores before this change: it relied on reads waiting for an
open writer, which they pass. Its client reads only after the first rejection.
`TestUnaryUploadsAreBoundedAcrossConnections` was added later, and fails without the shared limit on uploads. Of 300 incomplete calls of 32 MiB on separate connections,
a node with `--memory-bytes` of 2 GiB refused 297, and peaked at 814 MiB.

**Cost.** A closed connection makes its unanswered commits ambiguous. That also hit [a burst of uploads](burst-of-unary-commits-closes-grpc-connection.md).

**Not covered.** Connections keep up to a few hundred KiB of buffers, and a gRPC stream up to 64 KiB of responses below 1 KiB. Only
the numbers of connections and calls bound those.
