# An incomplete copy of a killed node was accepted

**Found by** a model that wrote none of the code, testing the operator's procedures at dec039d.

**Symptom.** The copy of a killed node lacked a table. The node quarantined it and joined under a new ID, which retired the intact original.
It should have named the file and exited.

**Cause.** Only a clean stop left the inventory by which a node recognizes a copy. Without it, each defect but an outdated log segment
counted as damage to the original.

**Fix.** The inventory always exists, and has its own file ID. If it is missing, the ID in the log's end marker decides. Until a node has
opened the store and the log of a copy, any loss of data there ends the process, and neither marks nor quarantines anything. That state is durable, so
a service manager's restart is rejected too.

The first fix still accepted a copy with neither a store nor a log, as an early interruption of `rsync` leaves it. A model that tested the fix found
that. The inventory also says whether its node has yet to join, and only such a copy may lack an identity. A copy without any of these files is an empty disk.

The inventory and `peers.json` share one durable replacement. `peers.json` had been renamed without a sync, and was seen empty after power losses.

**Limit.** A short `MANIFEST` is reported as a store that its log does not continue, not by its name. If the log does continue it, the copy is valid.

**Cost.** The first start on a copy of a damaged original needs an operator, to whom the error says what to do.

**Tests.** `TestIncompleteCopyWithoutAListOfFilesIsRejectedUntilItIsRepeated` and `TestReplacedJSONFileSurvivesAPowerLoss`. Both finders' scripts exit 0.
