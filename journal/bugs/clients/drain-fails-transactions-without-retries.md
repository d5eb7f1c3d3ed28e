# A drain failed transactions that have no retries

**Found by** a model that compared the documents: a rolling restart was to fail no transfer, but a drain could fail one from `BeginTransaction`.

**Cause.** The node rejected first steps before its clients could know of the drain. An idle client learns of it after up to 500 ms.

**Fix.** For one second the node announces the drain but still begins transactions, and it does not count as drained before that.
Repeating the first steps in the client was rejected: they are pipelined, so it would have to keep a copy of each.

**Test.** `TestDrainingNodeBeginsTransactionsUntilItsClientsHaveLearnedOfTheDrain` failed before.

**Cost.** A drain takes at least a second.
