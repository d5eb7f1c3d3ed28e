# A stall of the system leaseholder restarted the repair delay

**Found by** a model that wrote none of the code, testing faults on real processes.

**Symptom.** With a pause of 0.7 s once per repair delay, a dead node's replicas were never rebuilt.

**Cause.** Only the leaseholder measured a node's silence, and it forgot the measurement at each lapse of its lease.

**Fix.** Every replica of the system group measures. Time for which it was itself paused or isolated does not count.

**Tests.** `TestStallsOfTheSystemLeaseholderDoNotRestartTheRepairDelay` failed before the fix. `TestAbsenceOfTheSystemGroupDoesNotCountTowardTheRepairDelay` covers the exception.

**Cost.** A new leaseholder that alone has been cut off from a node for the whole delay replaces it at once. A restarted one still measures from its start.
