# The waiting requests of a dead coordinator locked a key in turn

**Found by** a model that wrote none of the code, testing real processes.

**Symptom.** Sixty open transactions of one node waited for a key when that node was killed. Another client's put of the key took 13 s.

**Cause.** A leaseholder watched only the coordinators of transactions with locks. Each dead request kept its priority, got the lock, and held it until its own recovery.

**Fix.** The sweep redirects a waiting request whose coordinator is suspected or has restarted, unless it was delivered in the last 200 ms.
A live coordinator sends it again. One that is cut off and relays its requests does so every 100 ms, and keeps its claims.

**Test.** `TestWaitingRequestsOfAFailedCoordinatorTakeNoLock`: 2 to 7 s at dec039d, against a limit of 1 s. The finder's script exits 0, with a put of 233 ms.

**Cost.** A request of a wrongly suspected coordinator is sent again.
