# Retried transactions kept a client on a drained node

Found by a model that wrote none of the code, testing the fixes of the client.

**Symptom.** With 300 concurrent calls of `RunTransaction`, a client behind a load balancer never [dialed again](client-behind-load-balancer-stays-on-drained-node.md).

**Cause.** It waited for a moment without open transactions, and counted the attempts that the draining node was about to reject.

**Fix.** A transaction that begins on a draining connection does not count. That has no cost.

**Test.** `TestTransactionThatBeginsDuringADrainDoesNotKeepTheConnection` failed before. The finder's script passes.

[A later fix](client-behind-load-balancer-stays-on-slow-node.md) replaced this mechanism and its test.
