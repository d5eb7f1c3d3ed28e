# A delayed request decommissioned an activated node

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom.** The first request of `node decommission` stalled, and the command went on through another endpoint. The operator then ran `node activate`. The stalled request arrived, and the node deleted its store.

**Cause.** `SetNodeState` and `UpdateSettings` had no precondition.

**Fix.** The directory records the version of the latest command for each node and for the settings. A request carries the version that its sender has read, and fails with `ABORTED` after a later command.
One version for all commands would make concurrent decommissions void each other.

**Test.** `TestDelayedPlacementRequestUndoesNoLaterCommand` fails without the fix.

**Cost.** Each such command reads the layout first, and the directory has format 4. Programs on generated stubs get the check only if they set `observed_directory_version`.
