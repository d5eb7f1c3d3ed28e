# Forwarded transactions of a paused client block a key in turn

**Found by** a model that wrote none of the code, testing programs on generated stubs. The bug is open, and the three clients do not trigger it.

**Symptom.** A paused program had many `Transact` streams queued for one key, with IDs of another node. Another client's put took 7.0 s behind 100 of them, and 16 s behind 250.
With IDs of the receiving node it took 0.85 s.

**Cause.** Only the receiving node sees the connection, and only the coordinator knows that a transaction has reached its limit. So `checkSilentWaiter` never applies, and each holder costs the short idle limit.

| Option | Why it was not built |
|---|---|
| The coordinator keeps a connection for each forwarded client address | It sees neither the client's other calls nor its health checks, so it would abort the waiters of a live client. Behind a proxy, many clients share an address |
| The receiving node reports the connection's activity | That needs repeated peer messages while a step waits, and so a cluster version |

**Test.** `TestForwardedTransactionsOfASilentClientShareOneBlockingLimit` is the expected failure: a transfer waits 3.4 s behind 40 transactions.
