# A command that changed nothing did not supersede a delayed one

**Found by** the model that fixed [the delayed restore request](../backup/delayed-restore-request-closes-cluster.md), looking for the same mistake.

**Symptom and cause.** `node activate` of an active node succeeded although its directory change had lost to another, since the state was as requested. A delayed drain then took effect.

**Fix.** An edit is repeated until the directory also records its command.

**Test.** `TestActivationOfAnActiveNodeThroughAStaleNodeSupersedesADelayedDrain` failed before.

**Cost.** None.
