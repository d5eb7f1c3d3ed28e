# An outdated original was accepted after an abandonment

**Found by** a model that wrote none of the code, trying to break [the fix for a return after an abandonment](return-after-abandonment-costs-majority.md).
That fix caused it, and no release had it.

## Symptom

Node b moved to a complete copy, and another node was abandoned and rebuilt. Later the original of b booted again. It overrode the proof of c, which had met the
copy, and the two returned old values for commits from after the rebuild.

## Cause

A node inferred the operator's consent from an abandoned node among its replicas' voters. An outdated store lists that node for ever, and its start after a power
loss got a discontinuity ID above the copy's.

## Fix

Only the operator's own call makes a node accept its discontinuity, so the consent names one run and its descendants. A node whose rollback is proven and accepted
also drops its contacts, so each of its unconfirmed replicas needs both other voters.

## Tests

In `TestOriginalIsRejectedAfterAnAbandonmentThatAcceptedItsCopy`, the original kept its ID before the fix. `TestAcceptedRollbackLeavesNoContact` covers the second rule.
The finder's script exits with 0.

## Cost

A rolled-back node that was down during the abandonment [still quarantined its store](rolled-back-node-that-missed-abandonment-costs-majority.md) when a peer proved the rollback.
