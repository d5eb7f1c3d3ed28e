# An abandonment relied on an unreadable table

**Found by** a model that wrote none of the code, trying to break [the previous fix](../recovery/abandon-ignores-lost-rows.md).

**Symptom.** One survivor lagged, and the other had unreadable blocks that no request had met. The dry run promised no loss, and most ranges never served again.

**Cause.** The plan took the absence of known damage for an intact copy, although it was the only one.

**Fix.** A survivor has the sign `only_copy` if the other has row gaps or is behind the start of its log. Reporting the scrub's findings instead would miss the tables that it has not reached.

**Tests.** `TestPlanReportsASurvivorWithTheOnlyCopyOfRows` failed before. `TestReplicaIsARowSourceOnlyIfItsLogDoesNotSuffice` covers the comparison.

**Cost.** An intact only copy has the sign too. The command [did not yet refuse](../recovery/abandon-proceeds-past-an-only-copy.md).
