# A node that was wiped twice reported readiness too early

**Found by** a model that wrote none of the code, by reading. The simulation then reproduced it.

## Symptom

A node's disk was emptied again before its rebuild had finished. The third node at that address reported that a peer may stop, although it had no replica.

## Cause

Readiness counted the groups of the first displaced node at the address only. Those already listed the second.

## Fix

It counts the groups of every displaced node at the address.

## Test

`TestTwiceWipedNodeIsNotReadyBeforeItHasReplicas` found no obstacle before the fix, which has no cost.
