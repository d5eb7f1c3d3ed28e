# One expired certificate stopped the operator's commands

Found by a model that wrote none of the code, testing the operator's tools.

**Symptom.** `node decommission` and `placement show` failed if the first endpoint's certificate had expired.

**Cause.** They took one node's TLS failure as final. So did the administrative calls of backup, restore, import and export.

**Fix.** Both try other nodes until most have failed in that way, as the Go client does.

**Test.** `TestPlacementCommandPassesOverOneUntrustedNode` failed before. The finder's script passes.

**Cost.** A wrong client certificate is reported after a few handshakes instead of one.
