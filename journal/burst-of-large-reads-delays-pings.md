# A burst of large reads makes a node miss pings

**Found by** a model that wrote none of the code, testing the clients. **It is open.**

**Symptom.** Three nodes and a client shared three cores. In each of two bursts of 600 gets of one 1 MiB value, the client closed a connection
for a missed ping, and 7 and 2 unrelated transactions failed with a retryable error. All gets succeeded within 3 s. Two sharded scans of 240 shards of 2 MiB failed nothing.

**Probable cause.** The event loop that reads a direct stream's pings also copies rows, up to 128 MiB per batch. The nodes reported lags of 0.2 and 0.4 s.

**No fix was tried.** Answering pings beside the loop would hide a loop that is stuck. A lower limit needs reads that pause instead of failing, and a bound on their unsent results.

**Test.** `TestBurstOfLargeReadsYieldsTheEventLoop` is expected to fail. It shows the size of a batch, not the missed ping.
