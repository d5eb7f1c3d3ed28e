# A log-only replica retained entries that all voters had

Found by a model that repeated the script of [the damaged key log](../storage/damaged-key-log-table-costs-the-vote.md), which failed again.

**Symptom.** With one node stopped, another restarted without its rows. Its groups refused the very first write.

**Cause.** [Retaining the entries that a voter lacks](log-only-replica-truncates-second-copy.md) introduced it. The replay filled the budget. A new leader had forgotten how far the stopped voter's log reached, and
an idle group sent no message from which the replica could learn it.

**Fix.** A leader keeps that index from the previous term, and responds to a full log with a heartbeat. The index alone passed the test, but not the script.

**Test.** `TestFormerLeaderWithoutRowsRetainsNoEntryThatAllVotersHad` failed before. `TestRestartedLogOnlyFollowerLearnsWhichEntriesAllVotersHave` fails without the heartbeat. It has to hide the lag that the simulated replica reports, which causes heartbeats too. Both scripts pass.

**Cost.** Five heartbeats per second and group while the log is full.

**Review.** Another model found no lost copy through the inherited index: a voter that joined later has a log beyond it. It found an older flaw beside it. The index ignored the leader's own log, so the replica
could drop an entry that only the third voter had synced. It stops at the leader's synced index, and `TestLogOnlyReplicaKeepsAnEntryThatItsLeaderHasNotSynced` failed before.

**Two elections.** The script still failed in 3 of 7 runs. A trace showed an inherited index of zero in the groups with several elections: the first new leader had sent its own index, zero, which replaced
that of its followers. A replica keeps the highest index that it has known (`TestMatchedIndexOfAStoppedVoterSurvivesTwoElections`). The first guess, the bound by the leader's synced index, was wrong.

**A restart of both running replicas** forgot the index. Each replica now records it in the shared log, once it has dropped 1/4096 of the retained log's budget, which is 32 KiB by default.
The record has no entries, and carries the index in its field `firstIndex`, which every earlier release decodes and ignores in such a record. So it needs no cluster version.
It directly follows a record with entries and usually shares its sync. Its cost, about 25 bytes per 32 KiB, was not measured under load.
`TestRestartedLeaderReleasesTheEntriesThatAllVotersHad` was the expected failure. `TestRestartedLeaderReleasesNoEntryThatAStoppedVoterLacks` requires that the other entries stay.

**Limit.** A group's last writes before it goes idle are recorded only with its next write. The refusal [at the limit](log-only-replica-truncates-second-copy.md#open-writes-stop-at-the-limit) remains.
