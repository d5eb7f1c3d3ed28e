# An unresolved row was still served after the finalization

**Found by** a model that wrote none of the code, testing [the refusal of unresolved rows](unresolved-row-is-served.md).

**Symptom.** In the documented order, `parakv verify` listed a row at cluster version 1, and `upgrade finalize` followed. 20 s later a get still found nothing,
and `put --if-absent` replaced a balance of 100.

**Cause.** A pass records no disputes at version 1, and nothing started another. The background pass takes up to 14 hours per 100 GB. The test of the
finalization hid that with a second verification.

**Fix.** When the version rises, each node runs a pass without pauses for every replica whose verdict has a difference. Until those have finished, it reports
version 1 as its lowest, so the state stays `FINALIZING`. A restarted node does the same. No format has changed.

Not built: a verification in the command would miss a caller of the API and an interrupted command. A refusal to finalize would block the promotion of a standby.

**Tests.** `TestUnresolvedRowIsRefusedOnlyAfterTheFinalization`, now without that verification, and `TestFinalizationLastsUntilTheUnresolvedRowsAreRefused`.
Both fail without the fix. On three processes with 40 MB, the first get and put after the command are refused.

**Cost and limits.** Each of a damaged group's three nodes compares it once, because any of them may restart meanwhile.

## A restart of all three nodes ended the finalization early

**Found by** a model that wrote none of the code, testing the fix above.

**Symptom.** `verify` listed two rows with 40 MB between them. All three nodes were killed after the finalization's pass had reached the first.
`upgrade finalize` then succeeded, a get of the second row found nothing, and `put --if-absent` replaced it.

**Cause.** A restarted node skipped each group that had a dispute, although one dispute does not prove that the pass has finished. It also did not lower
its reported version before it had listed its groups.

**Fix.** A started node compares every group with a difference, and reports version 1 from its first report until then. A stored marker would
avoid the repeated passes, but needs a new format.

**Test.** `TestFinalizationOutlastsARestartAfterItsFirstDispute` fails without the fix.

**Cost.** Until the operator decides the rows, each restart of one of the group's nodes costs one pass without pauses, and `upgrade status` shows
`FINALIZING` until it has finished. A pass needs every voter, so that state lasts while one is down. A node without a difference runs no such pass.
