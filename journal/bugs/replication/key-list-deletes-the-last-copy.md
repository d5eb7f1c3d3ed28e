# A catch-up deleted the last copy of a row

**Found by** a model that wrote none of the code, reading the copy of rows.

**Symptom.** Two replicas lack an old row, and no comparison has reached it. The third is absent for longer than the history retention, while any key is deleted.
Its catch-up deleted the row, the three replicas agreed, and `parakv verify --keep rows` found nothing to restore.

**Cause.** A key list stands for the deletions that the source has collected. The two others store exactly what they would after a real deletion, so the receiver cannot tell the cases apart.
Only the losses of releases up to v0.1.1 lead there, and no replica stored whether a pass had covered its keys since.

**Fix.** A replica is *uncompared* from the first start of its store after an upgrade from v0.2.0 or earlier, and from each new dispute, until a pass has covered all keys.
Its key lists then delete only rows that an expiry rule has made due, and its group hands over no range, because the target would count as compared.
A node runs those passes at its start, without pauses. The replicas of a new store are compared from the beginning.

| Option | Result |
|---|---|
| Always ignore key lists | Tried. The row survives. But every real deletion during a long absence becomes an unresolved row. `TestSnapshotRemovesAKeyWhoseDeletionWasCollected` and `TestCopyTakesNoRowWhoseDeletionItsReferenceHasMissed` time out |
| **Ignore them until the first complete pass** | Chosen. It was rejected at first, because a node that is down during an upgrade would leave millions of unresolved idempotency keys. Exempting the expired rows removes that case |
| Keep each deletion until all voters have it | Not built. Expiry would free no key while a node of a three-node cluster is down, and an earlier release may have collected the deletion already |
| Trust every cluster at version 2 | Not built. The finalization of v0.2.0 compared only the groups with a known difference |

The marks are two kinds of empty rows of metadata. No earlier release reads their keys, so they need no cluster version.

The first version took the checkpoints of a founding node for those of an earlier release, so every new cluster started uncompared.
A simulation seed showed that once such groups kept their voters. `TestReplicaOfANewClusterIsNotUncompared` covers it.

**Tests.** `hazards/uncompared_test.go`. `TestCatchUpKeepsTheLastCopyOfARowBeforeAnyVerification` was the expected failure, and now first removes the marks, as in a store of an earlier release.
On three processes of v0.1.1, the row was removed from two stores while the third node was down. Started with v0.2.0, that node deleted the row, and `verify` found no difference.
With the fix, `verify` listed it and the one deleted key, and `--keep rows` restored it.

**Cost.** Each node compares its groups once after the upgrade, so a rolling upgrade reads every group up to three times.
If a node is absent for longer than the history retention before that, the keys that clients deleted meanwhile are unresolved rows, also on intact data.
At first [the majority refused them](kept-rows-are-refused-by-the-majority.md).

**Limits.** The marks outlast a rollback, so a second upgrade from v0.1.1 needs `parakv verify`. A node that returns with an earlier release still deletes the row.

## Reads before the first pass

The same passes shorten the time in which a leaseholder [misses a row](../../../docs/known-issues.md#a-row-that-an-earlier-release-lost-on-one-replica-is-missing-until-verification-reaches-it):
it was up to 14 hours per 100 GB, and is now that of `parakv verify`. That bug remains. A store without the row equals one in which the key was never written,
so only another replica can correct the answer. A stopped voter [no longer delays that](first-comparison-waits-for-a-stopped-voter.md), unless it has the only copy.

| Option | Why it was not built |
|---|---|
| An uncompared replica refuses the keys ahead of its pass | Every upgrade of intact data would be an outage, and would last while any voter is down |
| It avoids the lease | Until the pass has finished, the other replicas are either uncompared too, or run the release that lost the row |
| It reads each key from all voters | A commit's conditions and adds would wait for the farthest voter, and fail without it, since two replicas can lack a row |
