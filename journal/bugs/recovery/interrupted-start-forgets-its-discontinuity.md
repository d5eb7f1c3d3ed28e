# An interrupted start forgot its discontinuity

**Found by** a model that wrote none of the code, trying to break the fixes for restarts.

## Symptom

The first start on an outdated copy was killed early. After an abandonment, a returning node still made that essential survivor quarantine its store.

## Cause

The [discontinuity ID](return-after-abandonment-costs-majority.md) became durable with the run, after the start had replaced the log's evidence. The next start had proof
of continuity, and inherited the old ID.

## Fix

The ID has its own row, which is flushed together with the marks of the unconfirmed replicas. That has no cost.

## Tests

The `crashed` cases of `TestNodeThatReturnsAfterAnAbandonmentKeepsTheRolledBackSurvivor` kill that start, and failed before the fix. The finder's script exits with 0.
