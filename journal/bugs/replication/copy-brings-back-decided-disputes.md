# A waiting copy brought back disputes that the operator had decided

**Found by** a model that wrote none of the code, testing [the refusal of unresolved rows](unresolved-row-is-served.md) after a node's absence.

**Symptom.** After `verify --keep deletions` had decided 100,000 keys, about 3% of their prefix still failed until the next background pass.

**Cause.** A copy that differs repeats its check each second. It lists the disputes of both replicas, and then gave both the union, also those that a pass had ended in between.

**Fix.** Each replica gets only the disputes that it has not listed.

**Test.** `TestCopyDoesNotBringBackADisputeThatEndsDuringItsExchange` fails without the fix. On three processes, the scan after the decision failed before, and succeeded in both runs with the fix.

## Decided keys still needed a second verification

**Found by** a model that tested that fix on four shared cores, in 4 of 6 runs.

**Cause.** The copy follows the cursor of the deciding pass, and reported the rows of a page that the pass had decided since their listing. A page can also end between the two listings of the exchange.

**Fix.** A copy does not report a dispute that it had at the start of its step. That leaves the narrower races, which no message orders.
So a pass that has decided rows also lists the disputes of its keys at its end, and repeats itself while their number falls.

**Tests.** `TestCopyDoesNotReportADecidedRowAgain` and `TestDecidingPassEndsADisputeThatHasReturned` each fail without their half. On three processes with 100,000 unresolved
keys and a waiting copy, no key was refused after the decision in two runs.

**Cost and limits.** A decision that leaves a dispute in its keys takes a second pass. A new dispute that is delayed until after the last listing still needs another verification.

Without the third voter, a returned dispute names other replicas than the pass, and only a repair ends it. The repetition had nothing left to repair, so the key stayed refused.
A pass now remembers the rows that it has decided. `TestOperatorDecidesBetweenTwoUncheckedCopiesWithoutTheThirdVoter` failed without that for `-seed` 5, 14 and 21.
