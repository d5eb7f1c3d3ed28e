# A forgotten node kept running after its ID was reissued

**Found by** the model that fixed [the branching history](../placement/directory-history-branches-at-abandonment.md), by reading. Another reproduced it on real processes.

**Symptom.** An abandonment lost a join, and the next node got the same ID. The forgotten node then ran without readiness and never exited. The cluster kept serving.

**Cause.** Its rejection needs a peer connection, and the peers refused a second process with that ID.

**Fix.** A probe's response says that the caller's ID belongs to another store, and the caller exits with its data untouched. Only a directory with all of the caller's abandonments and a later one says so.
The reuse itself stays, since no remaining node knows that the ID was issued.

**Test.** `TestForgottenNodeExitsAfterAnotherHasTakenItsID` times out without the fix.

**Cost.** Three fields in the probe.
