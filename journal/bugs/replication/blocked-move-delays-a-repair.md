# A blocked move kept a group from replacing a lost voter

**Found by** a model that wrote none of the code, as a lead: an uncompared voter that responds, but cannot be compared, may never be replaced. A simulation script then showed a deadlock.

**Symptom.** One voter waits for a decision on its rows, and placement has listed another replica in its place. A second voter loses its disk. The group never replaced it, and `parakv verify --keep` could not run without it.

**Cause.** A leader works on one replacement at a time, and chose the last listed zone with an unhealthy voter. If that was the waiting voter, the leader kept it as a possible last copy, and did nothing else.

**Fix.** A replacement that may proceed takes precedence over a blocked one.

**Test.** `TestBlockedMoveDelaysNoReplacementOfALostVoter` fails without the fix in one of the two orders of the zones.

**The rest of the lead** is intended. Placement and the leader take the same heartbeats as evidence of a lost node, and a voter whose disk space prevents a comparison is replaced.
Any other voter that responds but cannot be compared, as with hung reads, may have a last copy. Its decommission waits until the operator stops it, and then for the repair delay.
