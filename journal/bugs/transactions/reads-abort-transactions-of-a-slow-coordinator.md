# Reads aborted the open transactions of a slow coordinator

**Found by** a model that wrote none of the code, testing the clients behind a load balancer.

**Symptom.** With 200 ms of delay on its node's link, an uncontended transaction failed in every attempt while another client read its keys.

**Cause.** A leaseholder recovered a slow coordinator's transaction as soon as anything waited for it, also a read that was about to pass it.

**Fix.** For an open transaction, such a read counts only once the coordinator has not answered it for 1 s.

**First attempt.** It used the age of the waiting read. Its test showed an older bug: a read waits for one lock at a time, so the 200 transactions of a stalled coordinator
were recovered one per sweep, in 4 s. The rule now uses what the reads have asked about each transaction, which they do for all blockers at once.

**Tests.** `TestReadsPassTheOpenTransactionOfASlowCoordinator` and `TestReaderRecoversAllItsBlockersOfAStalledCoordinatorAtOnce` failed before the fix.
The finder's script exits 0, but its client now also leaves the slow node, so that does not isolate this fix.

**Cost.** A read of a key that a slow node's open transaction has locked takes that node's round trip, up to 1 s.
