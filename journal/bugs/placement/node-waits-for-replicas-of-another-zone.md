# A node waited for the replicas of another zone

**Found by** a model that wrote none of the code, as a lead while it tested the operator's tools.

## Symptom and cause

A node that joined at the address of another zone's only node stayed `catching-up`. Its readiness counted the displaced node's replicas, which it can never get.

## Fix

Only a displaced node of its own zone counts.

## Test

`TestNodeIsReadyWithoutTheReplicasOfAPredecessorInAnotherZone` timed out before the fix.

## Cost

None.
