# A read waited for later locks after a lease move

**Found by** a model that ran an open case of [an earlier fix](contended-batch-exceeds-a-second.md) in the simulation.

**Symptom.** A get or `OpenSnapshot` waited for one undecided transfer. After a lease move, it also waited for one that had begun later.

**Cause.** The next leaseholder gave the redirected read a new bound.

**Fix.** The redirect carries the bound, as the response after a handover does, and the router adds it to the request. A commit that was acknowledged before the read
had a replicated lock within the bound, and the next leaseholder has that lock with the same timestamp.

**Test.** `TestWaitingReadIgnoresLaterLocksAfterALeaseMove` failed before the fix.

**Cost.** One field in `Redirect`, within peer protocol 6.

**Not covered.** A leaseholder that crashes sends no redirect, and a scan that skips the clocks has no bound in its request. Each waits once more for the locks that are present.
