# An abandonment ignored a survivor's lost rows

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** One survivor had a damaged table, and the other was far behind. The dry run reported no sign of loss and 7 resumed groups. After the abandonment no range served again,
and `status` advised emptying the only disk with the rows.

**Cause.** The plan considered only the survivors' logs.

**Fix.** A survivor with lost rows has the sign `rows_lost`. Its groups do not count as resumed, and the command needs `--accept-unavailable-groups`. `status` says to save an abandoned node's data.
Row gaps need no sign, by reasoning: a replica acknowledged none of the entries that it skipped, so the other survivor has them.

**Test.** `TestPlanReportsASurvivorThatHasLostRows` failed before.

**Cost.** The flag is also needed where the other survivor could catch up. This fix missed [damage that no read has found](../storage/abandon-ignores-unreadable-table.md).
