# A moved node displaced the running node at its previous address

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom and cause.** A displaced node started at another address, and reinstated itself before it had registered that. It thereby displaced the node that had joined at the old one.

**Fix.** A reinstatement displaces others only if the directory has the node's current address. That has no cost.

**Test.** `TestMovedNodeDisplacesNobodyAtItsPreviousAddress` failed before.
