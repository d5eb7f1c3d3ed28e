# A decommission waited for a dead receiver

**Found by** a model that wrote none of the code, testing the operator's tools.

**Symptom and cause.** A silent node stays a member for the repair delay, so it was chosen as a receiver, and the move never started.

**Fix.** A replica that must leave its node bypasses a silent receiver, like a draining or full one.

**Test.** `TestDecommissionBypassesASilentReceiver` failed before the fix.

**Cost.** The replica may move again once that node returns.
