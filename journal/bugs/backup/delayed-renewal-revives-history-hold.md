# A delayed renewal revived or shortened a history hold

**Found by** the model that fixed [the delayed restore request](delayed-restore-request-closes-cluster.md), by reading.

**Symptom and cause.** Changes of a hold had no order. A renewal that had timed out could follow the release, or replace the longer `--resume-window` of a resumed backup. A failed release printed nothing.

**Fix.** `HoldHistory` has the [precondition of the other commands](../placement/delayed-request-decommissions-an-activated-node.md). Holds share 128 subjects, so released ones leave a bounded trace. A failed release is a warning.

**Test.** `TestDelayedRenewalUndoesNoLaterChangeOfItsHold` fails without the precondition.

**Cost.** One more round trip to the system group per change, and a retry if two holds with one subject change at once.
