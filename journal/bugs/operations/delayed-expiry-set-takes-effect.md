# A delayed `expiry set` deleted rows after `expiry remove` had found no rule

**Found by** a model that wrote none of the code, testing expiry.

**Symptom.** `expiry set` timed out on a stalled link. `expiry remove` found no rule, the request then arrived, and its rule deleted a
balance. A delayed `settings set` could lower a retention in the same way.

**Cause.** `expiry remove` sent nothing for an unlisted prefix, so no later command superseded the request. The request also had no
deadline.

**Fix.** `expiry remove` always sends its removal. The requests that set a rule or a setting have a deadline in cluster time, which the node
and the leaseholder of the system group check. The errors say that the change may have happened.

**Test.** `TestRemovalOfAnAbsentRuleSupersedesADelayedRequest` and `TestDelayedChangeOfARuleOrARetentionHasNoEffectAfterItsDeadline` failed
before. The original script passes.

**Cost.** `settings set` makes one more call, to read the clock.
