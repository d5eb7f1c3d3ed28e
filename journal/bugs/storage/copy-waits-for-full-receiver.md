# A decommission waited for a receiver with a full disk

**Found by** a model that reviewed the handling of full disks. The simulation reproduced it.

**Symptom.** A receiver's disk filled during a copy. The decommission or repair never finished, although another node of the zone had space.

**Cause.** Placement checked for space only before it listed a replica, and a learner on a full disk takes no rows.

**Fix.** Each round replaces a listed replica that is no voter yet and has a full disk. A move that only balances is cancelled instead, and only while
some node is being evacuated, because it blocks its group and its sender's copy slot.

**Tests.** `TestCopyToADiskThatFillsGetsAnotherReceiver` and both cases of `TestDecommissionFinishesIfTheReceiversDiskFillsDuringTheCopy` failed before the fix.

**Cost.** The copy starts again. If it fits on no node of the zone, it can alternate between them until one has space.
