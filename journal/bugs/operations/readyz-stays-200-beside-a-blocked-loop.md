# `/readyz` stayed 200 while an event loop was blocked

**Found by** a model that wrote none of the code, testing the limits of load and faults.

## Symptom

20 s after its file system was frozen, a node still reported readiness. A disruption budget would then permit the eviction
of a peer, after which the cluster served nothing.

## Cause

The goroutine that sets the health status waited for every shard without a timeout, so the last status stayed.

## Fix

After 2 s without a response from a shard or the control loop, the node logs `not ready`. The health services `readiness`
and `parakv.v1.KeyValue` are then `NOT_SERVING` until the loop responds. The fix has no cost.

## Test

`TestNodeWithABlockedLoopIsNeitherReadyNorServing` kept status 200 before the fix.
