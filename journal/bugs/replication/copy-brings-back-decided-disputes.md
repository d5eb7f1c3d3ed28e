# A waiting copy brought back disputes that the operator had decided

**Found by** a model that wrote none of the code, testing [the refusal of unresolved rows](unresolved-row-is-served.md) after a node's absence.

**Symptom.** After `verify --keep deletions` had decided 100,000 keys, about 3% of their prefix still failed until the next background pass.

**Cause.** A copy that differs repeats its check each second. It lists the disputes of both replicas, and then gave both the union, also those that a pass had ended in between.

**Fix.** Each replica gets only the disputes that it has not listed.

**Test.** `TestCopyDoesNotBringBackADisputeThatEndsDuringItsExchange` fails without the fix. On three processes, the scan after the decision failed before, and succeeded in both runs with the fix.

**Limits.** A page that ends between the two listings, or during the copy's comparison of that page, can still return. That only refuses keys, and another verification ends it.
A model that tested this fix on four shared cores saw it in 4 of 5 runs, probably because the copy follows the cursor of the deciding pass.

The same report shows why there were so many disputes: one difference turns off the key lists of the whole group. They could apply outside the disputes once
a pass has covered every key. No replica stores that fact, since each later pass replaces the final verdict, and a wrong guess would delete the last copy of a row.
It remains a [known issue](../../../docs/known-issues.md#an-unresolved-row-and-a-long-absence-make-a-group-refuse-further-keys).
