# A decommission by address removed the wrong node

Found by a model that wrote none of the code, testing the operator's tools.

**Symptom.** A newer node restarted at a dead node's address. The decommission of that address deleted the running node's data.

**Cause.** The commands took the highest ID at an address, although two members can have it.

**Fix.** They refuse such an address, and name both IDs.

**Test.** `TestAddressSelectsOnlyItsOneMember` failed before. The finder's script passes.

**Cost.** The operator has to give the ID in that case.
