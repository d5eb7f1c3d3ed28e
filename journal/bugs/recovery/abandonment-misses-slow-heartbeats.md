# An abandonment missed slow heartbeats

**Found by** a model that wrote none of the code, as a lead while it tested the operator's tools.

## Symptom and cause

A node refuses to prepare the abandonment of a node that it has heard within 250 ms. A node that shares no group with it sends only one heartbeat per second,
so the check usually passed although that node was running.

## Fix

For such a node the window is 1.25 s.

## Test

`TestPreparationRejectsARunningNodeThatSharesNoGroup` failed before the fix.

## Cost

`node abandon` can be refused until 1.25 s after the node has stopped.
