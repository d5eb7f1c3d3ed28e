# A dead node could not be decommissioned beside an exhausted disk

**Found by** a model that wrote none of the code, testing the suspension of followers without disk space.

**How it showed.** One disk was exhausted and had missed 4 MB, a node of another zone was killed, and a spare joined. `node decommission` of the
dead node failed with "would have no majority", so puts returned `DISK_FULL` until the repair delay ended.

**Cause.** The check required every voter of the other zones to be caught up, which a voter on an exhausted disk never is.

**Fix.** If the node sends no report and the group's leaseholder does not count it as healthy, the group already runs without it. Its other voters then
need only respond and not be draining. The rebuild is the one that the repair delay would start.

**Test.** `TestDeadNodeIsDecommissionedBesideAnExhaustedDisk` fails without the fix. The finder's script passes.

**Cost.** None known. A live node is still refused beside a voter that is behind.
