# A restart during a pending move deleted the last copy of a row

**Found by** a model that wrote none of the code, testing upgrades with unresolved rows.

**Symptom.** `verify` listed a row that only one node had, and added nodes made placement list another replica instead of that one.
During a drain and restart of the node, the move finished, and `--keep rows` then had nothing to restore.

**Cause.** A leader kept such a voter only while it was reachable. It took a listed replacement of an unreachable voter for a repair, although a suspicion takes 150 ms.

**Fix.** The leader keeps the voter until it has not heard it for the repair delay, or the node is abandoned or has quarantined its store.
The same mistake applied to an [uncompared](key-list-deletes-the-last-copy.md) group, which now keeps its voters too.

**Tests.** `TestPendingMoveKeepsTheLastCopyOfARowDuringARestart` and `TestPendingMoveKeepsTheVoterOfAnUncomparedGroupDuringARestart` fail without the fix.

**Cost.** Each change of such a group's leader restarts the repair delay. At first the group [waited for it after an empty disk or a decommission](lost-voter-waits-for-the-repair-delay.md) too.
