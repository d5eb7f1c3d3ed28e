# One locked key stalled all other keys of a coordinator

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** While a transaction held a fee account for 4 s and 3,000 batches/s waited for it, reads and writes of unrelated keys took up to 3.8 s.

**Cause.** A request kept its slot of the admission window while it waited for a lock. The window grows by about 1,000 slots/s without
throughput, so the waiters filled it. Reads of an undecided transaction's keys did the same.

**Fix.** A request leaves the window when a leaseholder reports its wait. A read outside a transaction is reported after 50 ms. Waiters
have their own limit, twice the largest window, and beyond it they fail with `OVERLOADED` instead of delaying others.

**Tests.** `TestLockWaitersDoNotDelayOtherKeysOfTheirCoordinator` and `TestReadsOfAnUndecidedKeyDoNotDelayOtherKeys` failed without the
fix. The finder's script exits 0.

**Cost.** A contended load can have three times as many started requests. At the limit, a short wait for another key is refused too.

**Not covered.** The Go client's estimate of a connection's backlog still counts waiters, so the same `DB` can refuse calls with short timeouts.
