# A decommission by address selected a node that had left

Found by a model that wrote none of the code, testing the operator's tools.

**Symptom.** An older node moved to the address of a decommissioned one. `node decommission ADDRESS` reported success and did nothing, and `drain` failed.

**Cause.** The commands took the highest ID at an address, and the layout keeps departed nodes.

**Fix.** An address names its member. A departed node counts only without one, so that the command can be repeated.

**Test.** `TestAddressSelectsOnlyItsOneMember` failed before. The finder's script passes. The fix has no cost.
