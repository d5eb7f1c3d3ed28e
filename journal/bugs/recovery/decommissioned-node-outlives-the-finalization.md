# A decommissioned node of an earlier release kept running after the finalization

**Found by** a model that wrote none of the code, as a lead while it tested upgrades.

**Symptom.** A node was decommissioned while it was down, the others were finalized at version 2, and it started again with v0.1.2. It never became ready and never exited.

**Cause.** Its peers refused its handshake, and it could not decode the directory that its join addresses sent.

**Fix.** A node responds to the probe of a decommissioned store with the directory in that caller's latest cluster version. The caller adopts it and exits, so it never runs at that version.

**Test.** `TestOnlyADecommissionedNodeGetsTheDirectoryInItsEarlierVersion`. On processes, v0.1.2 still ran after 8 s before the fix, and exits with code 0 after 3 s with it.
It keeps its store, like every node that was decommissioned while unreachable.
