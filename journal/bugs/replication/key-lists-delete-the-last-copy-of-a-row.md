# Key lists could delete the last copy of a row

**Found by** a model that wrote none of the code, testing `parakv verify --keep rows`, and reading the guide's limits.

**Symptom.** A healthy replica caught up from one that lacked a row, and deleted it too. A second catch-up would have deleted the last copy, although the group knew of the difference.
After a restart the group did not even know, and could replace the voter with that copy.

**Cause.** A key list turns the absence of a key at its source into a deletion. Verdicts were only in memory.

**Fix.** A replica stores a verdict with a difference, and ignores key lists meanwhile. It may then keep rows that were really deleted, so it must not serve: the [comparison of its copy](../../replication/checking-a-copy.md)
finds them, and its gaps stay open until `parakv verify` has decided them. A pass includes such a replica, or each would wait for the other. If the difference was unknown, the comparison with the third voter reveals it at the first catch-up.

**Failed attempt.** The first version saved the progress of such a copy where v0.1.1 reads it. A model that wrote none of the code rolled the node back, which then served a deleted key.
The progress now has another key, so v0.1.1 copies again. From that model's reading, a copy also takes no old row for an omission if its reference has row gaps.

**Tests.** `TestKeyListDeletesNoDisputedRow`, `TestCatchUpFromAReplicaThatLacksARowRevealsTheDifference` and `TestGroupWithADifferenceKeepsItsVotersAfterARestart` failed before.

**Cost.** An absence longer than the history retention, during a difference, leaves the operator more rows to decide. A rollback to v0.1.1 forgets the verdict.
