# `upgrade finalize` succeeded while all voters of a differing group were down

**Found by** a model that wrote none of the code, as a lead from reading. v0.2.0 and v0.2.1 have the bug.

**Symptom.** On six nodes, `verify` listed a row at cluster version 1. The three nodes of its group were killed during the [finalization's comparison](unresolved-row-is-served-after-the-finalization.md),
and the command exited with 0. After their restart, a get reported the row as absent until the repeated comparison had reached it. With one of the three running, the command waited.

**Cause.** The state is derived from the nodes that respond, and only a group's own nodes know that its comparison is pending.

**Fix.** The command also waits while nodes of all three zones are unreachable, because only then can a group have no reachable voter.

**Rejected.** The same rule in the state would show `FINALIZING` during every such outage, also in a cluster that was never upgraded. Waiting for every node would fail the command after a single crash.

**Test.** `TestFinalizationWaitsWhileAllVotersOfAGroupMayBeUnreachable` failed without the fix. On processes, the command returns after the restart, and the key is refused.

**Cost.** If nodes of all zones fail during the command and stay down, it fails after its minute, and must be repeated.
