# A replica that caught up under heavy writes stored them twice

**Found by** the model that measured [an import on nine machines](../../performance/where-the-time-goes.md#a-large-store).

**Symptom.** A follower that fell behind 28 times received 8.4 GB of rows, and filled its disk with 20 GB instead of 14. In the simulation, one that missed 0.26 MB received 4.3 MB.

**Cause.** A stream had every row since the start of the first gap, although the receiver applies the later entries itself.

**Fix.** The rows of a gap have timestamps from the receiver's complete timestamp before it through the threshold of the installed state.
The request lists the intervals between and after the gaps, and the source omits their rows. A copied part promises as much as before, because the receiver has written those rows.
The comparison of the copy still covers them.

| Option | Result |
|---|---|
| The receiver drops the rows that it has | Not built. It saves no traffic, and costs a lookup per row |
| One upper bound | Built first. A follower that falls behind repeatedly still gets all rows between its gaps |
| A new field, with a cluster version | Not built. A rolling upgrade has many catch-ups, and would not gain |
| **Each bound as a gap that ends at index 0** | Chosen. v0.1.1 to v0.2.0 only ask whether they lack a gap, which is false for those |

**Tests.** `TestCopyOmitsTheRowsThatItsReceiverHasAppliedSinceTheGap` was the expected failure. `TestCopyOmitsTheRowsThatItsReceiverHasAppliedBetweenTwoGaps` also fails without the fix.
The import on nine machines was not repeated.

**Limits.** A restart of the receiver keeps only the interval after its checkpoint. A new replica, and one whose group has gained keys during the copy, request all rows.
