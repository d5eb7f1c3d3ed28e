# Discarded gRPC input stayed in the buffer budget

**Found by** a model that wrote none of the code, testing the fix in [slow-clients-exhaust-memory.md](slow-clients-exhaust-memory.md), which caused it. No release has it.

**Symptom.** After 250 pipelined `Transact` calls had failed on a connection with other open calls, an idle node refused all reads above 4 KiB.

**Cause.** The budget counted input per connection, as received minus decoded bytes. What gRPC discarded with an ended call stayed
counted, up to 36 MiB for each remaining call. That cap was a wrong guess: six open calls permit more than the limit.

**Fix.** Input is counted per HTTP/2 stream, without padding, until a reset or the trailers end that stream. gRPC does not expose a
call's stream ID. The connection therefore passes it at most one frame per read, and a call that starts belongs to the latest HEADERS frame.

**Tests.** `TestInputOfEndedCallsLeavesTheBufferBudget` failed before the fix. `FuzzConnectionCountsTheInputOfOpenStreams` replaces the two
tests of the earlier counting. The finder's script exits 0.

**Cost.** One more copy of the input of gRPC connections.
