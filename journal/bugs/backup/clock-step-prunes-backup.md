# A corrected wall clock pruned a continuous backup within its retention

**Found by** a model that wrote none of the code, testing backups.

## Symptom and cause

Pruning subtracted the retention from the raw time of the recovery point.

## Fix

It discounts the steps of `clock-steps.json`, which accumulates over runs, and never passes the last reading of them.

## Test

`TestClockStepPrunesNothingWithinTheRetention`.

## Cost

Nothing is pruned while the system group has no majority. Nodes of v0.1.1 report no step.
