# A log-only replica retained entries that all voters had

Found by a model that repeated the script of [the damaged key log](damaged-key-log-table-costs-the-vote.md), which failed again.

**Symptom.** With one node stopped, another restarted without its rows. Its groups refused the very first write.

**Cause.** [Retaining the entries that a voter lacks](log-only-replica-truncates-second-copy.md) introduced it. The replay filled the budget. A new leader had forgotten how far the stopped voter's log reached, and
an idle group sent no message from which the replica could learn it.

**Fix.** A leader keeps that index from the previous term, and responds to a full log with a heartbeat. The index alone passed the test, but not the script.

**Test.** `TestFormerLeaderWithoutRowsRetainsNoEntryThatAllVotersHad` failed before. Only the script shows the need for the heartbeat. Both scripts pass.

**Cost.** Five heartbeats per second and group while the log is full.
