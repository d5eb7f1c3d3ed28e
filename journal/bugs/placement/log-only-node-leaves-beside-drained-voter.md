# A log-only node replaced itself beside a drained voter

**Found by** a model that wrote none of the code, by reading. The model that fixed it reproduced it.

**Symptom and cause.** The leader counted the drained voter as current. Stopping it then left the group without a majority.

**Fix.** A leader approves no replacement while another voter is draining.

**Test.** `TestLogOnlyReplicaVotesWhileAnotherVoterIsDrained` failed before.

**Cost.** The replacement waits until the directory shows the end of the drain.
