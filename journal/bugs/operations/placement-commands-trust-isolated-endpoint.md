# Placement commands trusted an isolated endpoint

Found by a model that wrote none of the code, testing the operator's tools.

**Symptom.** With its first endpoint cut off, `node decommission` called a node the last of its zone, or waited for a decommission that had finished.

**Cause.** A successful directory edit went through the system group, but a refusal and `GetLayout` came from the node's own view.

**Fix.** `EditDirectory` reports a refusal only after a [refresh](../backup/absent-node-collects-held-history.md), which also covers history holds and the restore state. `GetLayout` refreshes too.

**Tests.** `TestIsolatedNodeRejectsNoChangeFromItsCachedDirectory` and `TestIsolatedNodeReportsNoRestoreStateAndNoLayout` fail without it. The finder's script passes.

**Cost.** `placement show` fails while the system group has no majority. `status` still works then.
