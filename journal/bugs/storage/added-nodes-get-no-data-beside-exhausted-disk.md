# Added nodes got no data beside an exhausted disk

**Found by** a model that wrote none of the code, testing the suspension of followers without disk space.

**How it showed.** All three disks were full, and one was exhausted and 4 MB behind. A node joined each zone, but after 92 s they stored
nothing and all 16 ranges still returned `DISK_FULL`.

**Cause.** New nodes get empty groups, which only handovers fill. A handover needs every voter to be caught up, and each old group had the suspended one.
Its replicas were allowed to move, but the even replica counts gave no reason to. That exception also never applied to a listed
leaseholder, whose replica moves last.

**Fix.** Load reports carry the storage pressure. After 5 s of exhaustion the planner treats a node like one that leaves, if its zone has a member with
space, until its disk is no longer full. A lagging replica moves first. No move starts toward a full disk, where it would occupy the sender's only copy.
A repair prefers disks with space, since an evacuated node has the fewest replicas.

**Tests.** `TestAddedNodesGetDataBesideAnExhaustedDisk`, `TestExhaustedNodeMovesNoReplicaToAFullDisk` and `TestRepairPrefersADiskWithSpace` fail without the fix.
`TestReplicasLeaveAnExhaustedDisk` runs it in the simulation. The finder's script passes, with 5 ranges writable after 22 s.

**Rejected.** A handover without the suspended voter's confirmation: the target relies on every node having the rows.

**Cost.** A node whose disk is filled by other files loses all its replicas, and they are copied back once it has space. `NodeReport` has one more field.
A new planner does not know that a disk which is merely full was exhausted before, and may create empty groups on it.
