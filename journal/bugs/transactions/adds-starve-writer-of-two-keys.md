# Adds starved a writer of two keys

**Found by** a model that wrote none of the code, testing real processes.

**Symptom.** Two keys of one group each received 500 adds/s. A batch that put both, or a `GetManyForUpdate` of both, failed after 9 s every time.

**Cause.** A request takes all its locks in a group at once, but claimed only the key that blocked it last. While one key drained, adds took the other again.
Exclusive requests also ignored claims, and span locks had a separate mechanism that covered only Prepares.

**Fix.** One rule in `locktable/claims.go` and `leaseholder/wait.go`, which also fixes four related bugs. Every request for a lock claims in
its own mode, and every such request respects older conflicting claims. After a second blocking key, or a span, a request claims all its locks.
It gives up these extra claims while it is stalled or behind an older writer in a queue.

Strict priority order would serve alternating adds and conditions one at a time. So the requests that wait when a compatible lock is granted join it.

**Tests.** `TestEveryKindOfTransactionFinishesBesideHotKeys` runs each kind of transaction, alone and all together, beside three streams of adds, and
bounds each latency by 400 ms of simulated time. Six of its nine cases fail at dec039d. The finder's script exits 0, with 29 to 145 ms per sweep.

**Failed attempt.** The requests that had just joined a lock were wounded and aborted, because their coordinators still took them for waiting.
Delaying those wounds by 20 ms raised the test's worst latency from 91 to 235 ms. The leaseholder instead tells the coordinator that the wait has ended: 66 ms.

**Costs.** That notice is one more message per Prepare that has waited, and a new field in the peer protocol. Adds pause while a writer of several hot keys drains and holds them.
On four shared cores, `parakv bench --local --accounts 100000 --fee-accounts 1 --rate 4000` failed no transfer before or after. It used 488 and 514 µs
of CPU per transfer, in one run each, and the second build also had other fixes.
