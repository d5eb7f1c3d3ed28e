# A catch-up deletes the last copy of a row

**Open.** Found by a model that wrote none of the code, reading the copy of rows. `TestCatchUpKeepsTheLastCopyOfARowBeforeAnyVerification` is the expected failure.

**Symptom.** Two replicas lack an old row, and no comparison has reached it. The third is absent for longer than the history retention, while any key is deleted.
Its catch-up deletes the row, the three replicas agree, and `parakv verify --keep rows` finds nothing to restore.

**Cause.** A key list stands for the deletions that the source has collected. The two others store exactly what they would after a real deletion, so the receiver cannot tell the cases apart.
Only the losses of releases up to v0.1.1 lead there, and a verification after the upgrade ends the risk: a group with a known difference ignores key lists.

| Option | Result |
|---|---|
| Always ignore key lists | Tried. The row survives. But every real deletion during a long absence becomes an unresolved row, and the replica serves nothing until an operator decides. `TestSnapshotRemovesAKeyWhoseDeletionWasCollected` and `TestCopyTakesNoRowWhoseDeletionItsReferenceHasMissed` time out |
| Ignore them until the group's first complete verification | Not built. A node that is down during an upgrade would have the same result on intact data. With an expiry rule that is millions of unresolved idempotency keys, whose transfers are then refused |
| Keep each deletion until all voters have it | Not built. It is exact, but expiry would free no key while a node of a three-node cluster is down. Collection also has one horizon per store, and would need one per group |
