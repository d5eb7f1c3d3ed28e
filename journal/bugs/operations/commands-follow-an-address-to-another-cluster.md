# Commands followed an address to another cluster

**Found by** a model that read the bulk commands, as a lead. It was reproduced with two clusters in one test process.

**Symptom.** A node stopped during a command, and a node of another cluster started at its address. The command then read that cluster's
restore state, and split one of its ranges. The same path carries history holds, drains, decommissions and abandonments.

**Cause.** Only `SetRestore` named its cluster, and gRPC reconnects without notice. A restore also connects a second time, and accepted any cluster then.

**Fix.** A command's pool binds itself to the first cluster that it sees, and sends that ID as metadata. A node checks it before any handler runs, so
no method can forget it. The rejection is `UNAVAILABLE`, so the command goes on with the next address. A bulk job also compares the cluster of its Go client.

**Test.** `TestCommandsIgnoreAnotherClusterThatTakesOverAnAddress` failed in all three checks before.

**Regression.** A model that wrote none of the code found that placement commands then failed at a starting endpoint, whose `GetCluster` returns `ABORTED`.
They now go on with the next one. `TestPlacementCommandPassesOverAnEndpointWithoutACluster` failed before.

**Cost.** A placement command makes one more call. A node of an earlier release ignores the metadata.
