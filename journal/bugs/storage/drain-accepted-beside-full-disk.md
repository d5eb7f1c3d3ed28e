# A drain succeeded beside a full disk

Found by a model that wrote none of the code, testing the operator's tools.

**Symptom.** With one full disk, `node drain` of another node succeeded. After its stop, every put failed with `DISK_FULL`.

**Cause.** A full voter keeps replicating, so it counted as healthy, although it counts toward no majority for a put.

**Fix.** A drain is refused if a group has exactly one full voter, on another node. With two, puts fail already, and enlarging a disk may need a restart.
A decommission needs no such rule, because its node votes until each replica is replaced.

**Test.** `TestDrainIsRefusedIfItWouldLeaveNoMajorityForPuts` fails without the fix.
