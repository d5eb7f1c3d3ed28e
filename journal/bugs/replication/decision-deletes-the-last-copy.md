# A decision deleted the last copy of a row on an exhausted disk

**Found by** a model that wrote none of the code, testing the fix of [the evacuation](evacuation-deletes-the-last-copy.md).

**Symptom.** One listed row is only on a node with an exhausted disk, and another only on the two others. `verify --keep rows` for both reported success, and the first row was gone.

**Cause.** The decision on the second row marked that voter as incomplete, which released its pending move. The pass then restarted on the new voters, which agreed that the first row was absent.

**Fix.** A repair that follows from a decision marks no voter. The pass stalls, and names the full disk.
The same loss followed without a decision if the voter provably lacked another row. So a leader with any dispute now keeps an exhausted voter.

**Tests.** `TestDecisionKeepsAnExhaustedVoterWithTheLastCopyOfAnotherRow` fails without the fix, at both cluster versions, and
`TestExhaustedVoterThatLacksARowKeepsTheLastCopyOfAnother` without its second part. The finder's script loses no row.

**Cost.** A decision that must write to an exhausted disk waits until an operator frees space, or stops that node for the repair delay. Its keys stay refused meanwhile.

**Limit.** Cluster version 1 records no disputes, and neither does a group whose only unresolved rows were kept by a catch-up. There, an exhausted voter that provably lacks a row is still replaced.
