# Retries that need an unreachable group starve a healthy key

**Found by** a model that wrote none of the code, testing the [fix for a cut-off coordinator](cut-off-coordinator-holds-locks-for-seconds.md). The bug precedes that fix's rule for open transactions.

**How it showed.** A node lost its links to one triple. On it, 30 `RunTransaction` calls each ran `GetForUpdate` on one healthy balance, and then read a key of that triple.
A `Put` of the balance through a connected node failed after 9 s, in 7 of 7 runs. With 12 transactions it took 1.3 s.

**Cause.** Each attempt holds the key for about 10 ms, until a tick fails its read. The client retries within 200 ms with its first priority, and so queues ahead of the younger writer.
From about 20 clients, an older waiter always exists.

**Fix.** An open transaction that fails at a cut-off group returns the current time as `Error.priority`, so its retry queues behind the writer.

**Test.** `TestRetriesOnACutOffCoordinatorStarveNoWriter` passes with 60 clients. They now pass the latest priority, as the Go client does, instead of the first.
