# `restore` trusted an isolated endpoint

Found by a model that wrote none of the code, testing the operator's tools.

**Symptom.** With its first endpoint cut off, an interrupted restore could not resume, and `--abandon` said that there was none.

**Cause.** `GetRestore` returned the node's cached directory.

**Fix.** It [refreshes the directory](absent-node-collects-held-history.md) first, and is unavailable otherwise, so the command asks another node.

**Test.** `TestIsolatedNodeReportsNoRestoreStateAndNoLayout` fails without the refresh. The finder's script passes.

**Cost.** The call needs the system group, which a restore needs anyway.
