# The evacuation of an exhausted disk deleted the last copy of a row

**Found by** a model that was checking which uncompared voters a leader replaces, by reading. A simulation script showed it.

**Symptom.** `verify` lists a row that only one node has. That node's disk is exhausted for 5 s, so placement moves its replicas to another node of its zone. The move finished, and deleted the row.

**Cause.** A leader counted an exhausted voter as lost, because such a disk can prevent a comparison or a repair for good.

**Fix.** In a group with a known difference, it keeps that voter, unless the voter is known to lack rows. The decision, or the end of the difference, releases the move.

**Tests.** `TestEvacuationOfAnExhaustedDiskKeepsTheLastCopyOfARow` fails without the fix. `TestExhaustedVoterThatLacksARowIsReplaced` covers the exception.

**Cost.** If that voter has also fallen far behind, the group stays under-replicated until an operator frees space, or stops the node for the repair delay.

**Limit.** A group that is only uncompared still replaces an exhausted voter. Otherwise each upgrade of intact data beside such a disk would leave new commits on two disks until an operator acts.
