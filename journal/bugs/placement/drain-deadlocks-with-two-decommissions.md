# A drain and two decommissions waited for each other

Found by a model that wrote none of the code, testing the operator's tools.

**Symptom.** A node was drained while both its peers were being decommissioned. None of the three commands finished.

**Cause.** Only active nodes could take a lease, so the drain never ended, and no move starts beside a draining replica.

**Fix.** Without an active replica, those on decommissioning nodes take the lease. The moves continue once the drained node has restarted.

**Test.** `TestDrainingLeaseholderHasACandidateBesideTwoDecommissions` failed before. The finder's script passes. The fix has no cost.
