# A rolling restart turned off the fast failover for minutes

**Found by** a model that wrote none of the code, testing the limits of the system.

**Symptom.** After twelve restarts, cluster time led wall time by 4.7 s, and a failover took 380 ms instead of 110 ms.

**Cause.** A node starts at its persisted ceiling, up to 750 ms ahead, so each quick restart stepped cluster time. Any lead above 2 s
disabled the fast failover, also one from a restore or from wall clocks that were set back.

**Fix.** A starting node holds its clock and sends nothing until the ceiling is reached. Only the lead from small steps counts toward that
limit.

**Test.** `TestQuickRestartsDoNotAdvanceClusterTime` and `TestWallClocksThatWereSetBackDoNotDisableTheFastFailover` failed before. The
original script passes.

**Cost.** A node that restarts within 750 ms of its stop waits for the rest of that time.
