# `transaction cancel` aborted a transaction although the node had refused the action

**Found by** a model that wrote none of the code, testing the audit log.

**Symptom.** With a full audit log, the command printed the refusal, aborted the transaction without an audit record, and exited with 0.

**Cause.** It took every error but a denial for an unreachable coordinator, and continued with the outcome query, which also aborts.

**Fix.** A refusal by the coordinator fails the command. If the coordinator is unreachable, another member must accept and audit the call
first.

**Test.** `TestCancellationContinuesOnlyIfANodeHasAcceptedIt`. The original script failed before, and passes.

**Cost.** None.
