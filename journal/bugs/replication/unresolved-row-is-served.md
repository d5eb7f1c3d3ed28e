# A row on which the replicas were known to differ was served

**Found by** a model that wrote none of the code, comparing the documents with the promises.

**Symptom.** Three processes, and an old balance of 100 removed from the leaseholder's store. `parakv verify` listed the row as unresolved. A get and a scan still
found nothing, also after a restart, and another leaseholder returned 100. A second `put --if-absent` committed, and a backup succeeded.

**Cause.** A verdict named the group and its incomplete replicas, but no row. No replica could know which answers were in doubt.

**Fix.** Each replica stores its *disputes*: the unresolved rows of its group, and the rows that it lacks until their repair. The leaseholder refuses what depends on one.
It needs cluster version 2, for one response, two suffixes of verification messages and one row of metadata.

| Question | Option | Result |
|---|---|---|
| What to answer | The version that two replicas have, or any that one has | Not built. Two replicas can lack a row, and one can keep a deleted row, so neither is provable |
| | Refuse the whole group | Not built. One row would stop hundreds of ranges for as long as the operator takes |
| | **Refuse the key, except at or above a later version that all have** | Chosen. An account whose old version differs keeps serving. A listing starts at the first version of its key to see those |
| Where to record it | A log command | Not built. It needs a leaseholder, and two unchecked copies have none. It also cannot say that one replica alone lacks a row |
| | **Each replica's metadata** | Chosen. The end of a dispute follows its repair in the write buffer. A copy takes the disputes of its reference |
| When it ends | With the pass's final verdict | Not built. A background pass takes hours, and would bring back a row that the operator has decided meanwhile |
| | **With each page** | Chosen. It costs a further round trip per page, only in a group with disputes |
| The error | A new reason | Not built. Released clients would not know it, and a retry is right during a repair |

The first version ended a dispute whenever the voters agreed. They also agree after the only replica with the right row has died and was rebuilt from the others.
A dispute now names the replicas that differed, and the agreement of any others does not end it.

The search for the same mistake found two more places. The comparison of a copy knew of a differing row, but left it to the next pass. And a replica that lacked a row
served it until its repair if every other one was incomplete too. Both now record disputes.

At first only the copy took the disputes of its reference. A voter that had missed the finding could then confirm the copy and serve the row, so the two now exchange them.
`TestReferenceLearnsOfARowOnWhichItsCopyHasDiffered` failed before.

**Cost.** A request tests whether a slice is empty. `commitbench` has the same 6 allocations, 29.68 messages and 3,100 µs per transfer before and after. Its CPU time on a shared
machine was 249 to 356 µs before and 268 to 324 µs after, in three alternating runs.
The keys of unresolved rows are unavailable, and so is a backup. Beyond 16,384 disputes, neighbors are joined, so healthy keys between them fail too.

**Tests.** `hazards/dispute_test.go`. With the gate closed, all of its tests but the one of a put fail. `TestVerificationDoesNotRestoreARowWhoseDeletionWasCollected` now expects the refusal before the decision.
On the three processes, the get, the scan, the put and the backup fail with the key's name, also after a kill of all nodes and a lease move. Another key serves, and `--keep rows` brings back 100.

**Not covered.** A cluster that is not finalized. A row that no comparison has reached yet. Outcomes [followed later](disputed-outcome-is-answered.md).
