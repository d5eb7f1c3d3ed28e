# A burst of large reads makes a node miss pings

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** Three nodes and a client shared three cores. In each of two bursts of 600 gets of one 1 MiB value, the client closed a connection
for a missed ping, and 7 and 2 unrelated transactions failed with a retryable error. All gets succeeded within 3 s. Two sharded scans of 240 shards of 2 MiB failed nothing.

**Cause.** The event loop that reads a direct stream's pings also copies rows, up to 128 MiB per batch. The nodes reported lags of 0.2 and 0.4 s.

**Fix.** After 4 MiB in one batch, a point read pauses like a piece of a scan. It keeps its bound, and checks the lease again when it resumes.
A reservation that has waited for a lock continues, because a pause would cost it its turn.

**Rejected.** Answering pings beside the loop would hide a loop that is stuck.

**Measured** with three nodes and a client on two cores, in 12 bursts of 600 gets beside 8 loops of small transactions. The finder's script was not rerun.

| | Before | After |
|---|---|---|
| Bursts with a missed ping | 10 | 0 |
| Bursts with a failed transaction | 12 | 0 |
| Highest peak memory of a node, over six bursts | 875 MiB | 512 MiB |

**Tests.** `TestBurstOfLargeReadsYieldsTheEventLoop` and `TestDeferredReadNeedsTheLeaseWhenItResumes` fail without the pause. 150 simulation seeds passed with a limit of 0 bytes.
Two tests of shedding no longer reached 128 MiB in a batch. They keep their requests and assertions, with pieces so large that no read is deferred.
Two attempts to reach that limit by overflowing the queue of bulk reads shed nothing.

**Cost.** A deferred small read, or the next piece of a scan, waits behind the burst. In one burst of 3,000 gets no call failed, but a small transaction took 6.3 s.
Before, many calls failed and the slowest transaction took 3.4 s.
