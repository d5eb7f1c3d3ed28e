# Routers did not find a leaseholder that no listed replica followed

**Found by** the seeded simulation, after an unrelated change had shifted its random numbers.

**How it showed.** One seed timed out while it wrote to every range during a zone outage.

**Cause.** The simulation had replaced all three listed replicas of a group before the first move finished, and the only learner was in the lost zone.
The two old voters served, but routers ask only the listed replicas, which were empty and knew no leader. Placement itself replaces one replica at a time.

**Fix.** An empty replica redirects to the sender of the latest `MembershipQuery`, which each unlisted replica repeats twice a second.

**Test.** `TestRouterFindsALeaseholderThatNoListedReplicaFollows` failed before the fix.

**Cost.** None.
