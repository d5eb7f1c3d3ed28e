# One limit on blocking replaces the detection of silent clients

**Problem.** A live client's open transaction on a fee account stopped every transfer, because only older waiters wound. Silent clients had their own
machinery: pings beneath gRPC, deferred locks, retries recognized by record key, and rollbacks on a second connection. Six known issues were gaps in it.

**Decision.** Leaseholders report each open holder that a request waits for, and its coordinator aborts it after 800 ms of such reports. The limit doubles through
`Error.priority`, whose node bits now count those aborts. The promise is a bound on the waiter's time: locks that nobody needs stay until the idle timeout.

| Option | Result |
|---|---|
| Mark a connection as silent only if it sent nothing for the whole limit | Failed: a transfer behind 40 queued transactions took 1.63 s of virtual time, since the last one arrived 40 ms after the first |
| Mark it at every abort, until its next input | Kept: under 1 s |
| Count silence without a mark if the client promised heartbeats | Kept, because a Go client has a connection per node: five connections take under 1 s |
| The node counts all time between steps as idle | Rejected without a trial: slow transfers would abort. With heartbeats, only the connection's silence counts |
| Delete the scanner of HTTP/2 frames too | Not done: it writes nothing, and is the only bound on the bytes that gRPC has not decoded |

**Cost.** A paused client on generated stubs that waits on N connections can still hold a key for N limits in turn.

**Measured.** On three processes, a transfer behind a live client's open lock on the fee account took 828 ms, where every transfer had failed. A paused client's
large transactions refused others for 17 ms, instead of 28 s.

**Tests that changed.** Two hazard scripts held a lock for 1 to 2.5 s in a first attempt. Their holders are now retries with the highest limit, like those of two more that had
passed only because of the limit. On a busy machine, the limit also aborted the holder of a test with real servers, so `servertest` suspends it unless a test is about it.

## Hung transactions in a queue

The limit is per holder. On six processes, a put behind 40 queued transactions of a paused client took 0.7 s, but behind 6 of a live client whose workers hung it took 4.4 s.
[A later rule](../bugs/transactions/hung-transactions-block-a-key-in-turn.md) shortens the limit of each further holder. None of these was built:

| Option | Why not |
|---|---|
| Abort the connection's other waiters at each abort, as for a silent one | It aborts healthy transactions that share the connection. Their retries keep their priority, and queue ahead again |
| Abort that connection's next holders at their first report, with a new priority | Still about 60 ms each, and a slow healthy transaction could starve |
| Let a commit that has waited for a limit pass older open transactions | It breaks the order of wound-wait: an older transaction that waits for the commit's claim could hold a key that the commit needs |

## What an operator sees

`status` said healthy during that outage, because it looked only at leases and replication. A commit without a response after 1 s now counts as stalled. That is above
a failover and a first blocking limit, so neither makes the cluster unhealthy. Counting commits that expire was rejected: one client with a timeout of 2 ms would do so.
An alert on the ratio of aborts covers short timeouts instead.

`transaction cancel` needed a new error reason. Each existing definite reason is either retried, which brings the job back at once, or blames the request.
The client's name travels once per stream, so a transfer carries no additional byte.

## Several silent connections

A model that wrote none of the code found a regression in the short idle limit. It aborted the holders of a paused client's second and third connection before the full limit had marked those as silent,
so each of their transactions took the lock in turn: 21 s for 500, against 2.5 s before. Both limits now mark the connection. `TestQueuedTransactionsOfSilentConnectionsNeedAtMostOneLimitEach` failed without that.
