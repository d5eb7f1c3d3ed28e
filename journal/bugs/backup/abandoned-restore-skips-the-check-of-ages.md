# `restore --abandon` skipped the check of the restored rows' ages

**Found by** a model that wrote none of the code, as a lead from reading the opening of a cluster.

**Symptom and cause.** A cluster at version 1 [does not open with expiry rules](rollback-expires-restored-rows.md), because v0.1.1 would delete the restored rows early. The check exempted `--abandon`,
although the manual promises that ages then count from the opening.

**Fix.** Every opening has the check. Its error names the remedies: remove the rule, or finalize.

**Test.** `TestUnfinalizedStandbyWithAnOwnRuleIsNotOpenedByAbandoningItsRestore`.
