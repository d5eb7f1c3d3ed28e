# The evacuation of an exhausted disk deleted the last copy of a row

**Found by** a model that was checking which uncompared voters a leader replaces, by reading. A simulation script showed it.

**Symptom.** `verify` lists a row that only one node has. That node's disk is exhausted for 5 s, so placement moves its replicas to another node of its zone. The move finished, and deleted the row.

**Cause.** A leader counted an exhausted voter as lost, because such a disk can prevent a comparison or a repair for good.

**Fix.** In a group with a known difference, it keeps that voter, unless the voter is known to lack rows. The decision, or the end of the difference, releases the move.

**Tests.** `TestEvacuationOfAnExhaustedDiskKeepsTheLastCopyOfARow` fails without the fix. `TestExhaustedVoterThatLacksARowIsReplaced` covers the exception.

**Cost.** If that voter has also fallen far behind, the group stays under-replicated until an operator frees space, or stops the node for the repair delay.

## An uncompared group

That fix left out a group that is only uncompared, as its author noted. It replaced an exhausted voter after 5 s, before a pass could find the row.

| Option | Result |
|---|---|
| Keep the voter until a pass has ended | Not built. A suspended voter that lags beyond the history retention cannot be compared, so an upgrade of intact data would leave new commits on two disks until an operator acts |
| **Keep it until the leader has led for the repair delay** | Chosen. A silent voter gets the same time, and the two others keep committing |

`TestEvacuationOfAnExhaustedDiskWaitsForTheFirstComparison` fails without it. The change was tried only in the simulation. It is the leader's own decision, so a leader of an earlier release still evacuates at once.

**Cost.** Such an evacuation starts at the end of the group's first comparison, or after the repair delay. Each change of the leader restarts that delay.

**Limit.** A pass that needs longer still loses the row: `TestEvacuationAfterTheRepairDelayKeepsTheLastCopyOfAnUncomparedRow` is expected to fail.
