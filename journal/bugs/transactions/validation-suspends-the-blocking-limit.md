# The validation of a large scan suspended the blocking limit

**Fixed.** Found by a model that wrote none of the code, testing the limits of load.

**Symptom.** A transaction that had scanned 3 million rows kept the fee account locked for 11.5 s, and transfers timed out.

**Cause.** Any call older than 40 ms counted as a wait for a failover, and each read of a newer row validated the scan for 0.6 s. A leaseholder also answered the
copy of a paused read as if it waited for a lock, and never reported the end of a read's wait.

**Fix.** The limit pauses only for a lock wait, a missing route, or a leaseholder that is slow or has an overdue heartbeat. A read that continues in pieces reports that it does not wait.

**Rejected.** Suspicion alone takes 300 ms, which would count against a transaction that waits for a failover. A node that sends only heartbeats may be validating.

**Tests.** `TestSlowCallToAHealthyLeaseholderCountsAsBlocking` failed with a delay of 9.5 s, and `TestCopyOfAPausedValidationIsNotReportedAsALockWait` failed too.
In the finder's script, the lock now lasts 860 ms.
