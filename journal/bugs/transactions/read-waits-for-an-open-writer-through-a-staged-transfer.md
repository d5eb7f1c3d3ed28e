# A read waited for an open writer through a staged transfer

**Found by** a model that wrote none of the code, as a lead without a script. It was reproduced in the simulation.

**Symptom.** A transaction stayed open with a lock on one account. A transfer to that account waited for it, and a plain read of the transfer's
other account waited for the transfer: 5 s in the simulation, until the idle timeout.

**Cause.** A read passes an open writer by raising its commit timestamp. That of a staged transaction cannot be raised.

**Fix.** A read outside a transaction that has waited for 100 ms tells its blocker's coordinator. That aborts the transaction if it was staged 500 ms ago and still waits for a lock.

**Test.** `TestReadDoesNotWaitForAnOpenWriterThroughAStagedTransfer` fails without the fix.

**Cost.** Such a commit gets a retryable conflict instead of waiting longer. The read still waits for up to about 500 ms.

That worked [only for a few transfers](read-aborts-stalled-transfers-one-at-a-time.md).
