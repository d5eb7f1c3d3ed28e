# `upgrade finalize` never ended while an unresolved row blocked a move

**Found by** a model that wrote none of the code, testing upgrades with unresolved rows.

**Symptom.** At cluster version 1, `verify` listed a row, and nodes were added. Every `finalize` then failed after its minute, until the row was decided.

**Cause.** The new node created an empty replica, which the leader did not add to the group. The node reported that replica's version 1.

**Fix.** The report omits an uninitialized replica. It writes nothing, and gets its version with the leader's state.

**Test.** `TestFinalizationEndsWhileAnUnresolvedRowBlocksAMove` fails without the fix.
