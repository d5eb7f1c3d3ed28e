# A sum backlog deadlocked two lagging replicas

**Found by** a model that wrote none of the code, attacking [the fix that introduced the backlog](end-of-a-pending-add-stalls-all-replicas.md). No release had this bug.

**Symptom.** Two replicas each took a snapshot during a backlog of 6 million sums. After the third was killed, the group never served again.

**Cause.** A replica with a backlog refused to provide rows. Only a leaseholder proposes the entries that end a backlog, and a replica that lacks rows has none.
The refusal was meant for an upgrade: a replica that replayed an old entry with a budget could lack sums that another had stored from the same entry.

**Fix.** The refusal is removed. Log entries have version 3, and only those have a budget, so every replica stores the same rows at each index under any release.

**Tests.** `TestTwoVotersWithRowGapsRestoreEachOtherDuringASumBacklog` and `TestEntryOfAnEarlierReleaseLeavesNoSumBacklog` fail without the fix. The finder's script exits 0.

The first version of the former passed without the fix, because its open transaction reached the idle timeout and the backlog ended early.

**Costs.** The entry version, whose layout is unchanged. The replay of an earlier release's entry can still stall a loop.
