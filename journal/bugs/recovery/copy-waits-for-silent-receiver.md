# A copy waited for a receiver that had died

**Found by** the model that fixed [the choice of receivers](../placement/decommission-waits-for-a-dead-receiver.md).

**Symptom and cause.** Only repair replaced a listed replica on a silent node, so a decommission stood still for the repair delay.

**Fix.** After 10 s of silence, the copy is redirected like one to a full disk, within repair's limit of replicas per node.

**Test.** `TestCopyToASilentNodeGetsAnotherReceiver` fails without the fix.

**Cost.** A slower restart of the receiver repeats the copy.
