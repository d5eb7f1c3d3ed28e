# grpcio acknowledged a ping before it reset its ended calls

**Found by** a model that wrote none of the code, testing [an earlier fix](../transactions/commit-without-id-lands-after-its-call.md) with Python.

**Symptom.** A connection stalled with a full send buffer. In 4 of 18 rounds, a `CommitBatch` without an ID committed after the read that the manual calls final.

**Cause.** gRPC's C++ core queues `RST_STREAM` frames while its write is blocked, and starts its next write with the acknowledgements of pings.

**Fix.** The call waits for a second ping, which is sent after the first acknowledgement.

**Test.** `TestOnlyALaterPingConfirmsACall` now requires both, and failed before the fix. The finder's script had no late commit in 30 rounds.

**Cost.** One more round trip to the client for each `CommitBatch` or `Transact` without an ID.
