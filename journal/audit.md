# Audit

A model that wrote none of the system listed its promises, recorded clients under faults with its own driver, and
checked the record with its own checker. Neither uses `internal/history` or `internal/workload`, and neither is in this
repository.

## Promises and checks

Every transaction also adds 1 to a key of its own. A final scan therefore shows whether, when and how often it was
applied, whatever `GetOutcome` says. The checker replays the applied transactions in timestamp order into a versioned map.

| Promise | Check |
|---|---|
| Durability | Each acknowledged commit is present at its reported timestamp. The final scan equals the replay |
| Fresh reads | A read or a failed condition includes every commit on its keys that was acknowledged before it began |
| Serializability | Timestamps are unique. Conditions, bounds, reads and scanned spans hold just below the commit timestamp |
| Atomic visibility | Each get, paged scan, snapshot and aborted attempt equals the replay at one timestamp |
| Failed conditions | The replay fails at the same operation, for the same cause and with the same value, so a duplicate is never reported as insufficient funds |
| One outcome | No definite failure was applied, nothing was applied twice, and no lock remains |
| Resolvable ambiguity | None without a fault or a cancellation. `GetOutcome`, also when it races with the commit, agrees with the final scan |
| Availability | During a minority fault no batch or get of the Go client fails, and commits continue before the repair |

The documents also promise limits that are named in their errors, definite gRPC codes, exit codes, and messages without
values. Those were tried at and just past each limit.

## Method

Two clusters of 256 ranges ran at once on 12 cores: 6 nodes with 12 groups, and 3 nodes with a group per range. Each had
2 shards per node, a 1 MiB write buffer, and 1 ms of zone delay plus up to 1 ms of jitter. Each fault lasted 3 s: kill,
pause, partition and wipe of a node and of a zone, a one-way partition, SIGTERM, pause and kill of two zones, and a kill of
all nodes.

The clients were the Go client on both streams and with both commit protocols, unary gRPC, and the command line. They sent
transfers on nearly empty accounts, adds just below the 64-bit maximum, concurrent duplicates, batches of 500 writes,
cancelled commits, interactive transactions, scans and snapshots.

Each run corrupts one record per promise, and fails unless that promise's check reports it.

## Results

| Commit | Calls | Acknowledged commits | Violations |
|---|---|---|---|
| 2b5a412 | 137,649 | 41,955 | 0 |
| 30faea5 | not kept | 52,204 | 0 |
| 98bf7db | 317,447 | 218,176 | 0 |

The load rose between the runs. In the last, 1,379 commits were ambiguous, nearly all by cancellation, and each resolved correctly.

The slowest transfer during a minority fault took 0.39 to 0.72 s. Commit 2b5a412 had lost the code that ends an isolated
node's streams, and there a partition cost up to 3.2 s; 30faea5 restored it.

The tests of the server, the client, the transport, the poller and `internal/endtoend` pass with `-race`.

## Findings

### Transactions that scan and then write in the span livelocked (fixed)

No check failed, but the record had hundreds of interactive transactions that timed out, also without a fault. In
isolation, each worker scanned a span of 8 ranges and wrote one key in it, for 2 s with a 5 s timeout, on 3 nodes:

| Commits / timeouts, one run each | 4 workers | 16 workers | 32 workers |
|---|---|---|---|
| Before | 62 / 0 | 16 / 5 | 2 / 31 |
| A waiting span lock holds back younger writers | 61 / 0 | 21 / 0 | 6 / 27 |
| A waiting span request wounds every younger holder | 63 / 0 | 21 / 0 | 6 / 28 |
| Any waiting request wounds every younger holder | 31 / 0 | 21 / 0 | 9 / 25 |
| A waiting writer holds back younger span locks (chosen) | 73 / 0 | 56 / 0 | 70 / 0 |

The first guess was that the oldest transaction's validation starved. It was its write: span locks ignored waiting
writers, so the retries of wounded transactions took new ones faster than the writer removed them.

Under the audit's mixed load and before any majority loss, 355 interactive transactions still failed at their 5 s timeout,
against 3417 that committed. Their cause was not examined, and the availability check does not count them.

### One frame can stop an event loop (open)

A direct-stream frame of 32 MiB with 16 million empty requests is within the limits. It took a node to 2.7 GiB, and another
client's read timed out after 10 s. The loop decodes and submits a whole frame before it checks the stream's limits, and the
control loop's heartbeats keep the leases in place. Decoding one request at a time would bound it.

### Changes to existing tests

| Change | Verdict |
|---|---|
| The checkpoint round trip compared re-encoded bytes | Weaker: it cannot see a field that `Code` omits, such as the vote. The fields are compared again |
| `FuzzDecodeCommand` replaced `FuzzDecodeEntry` | Weaker: no round trip and no `ErrMalformed`. Both are back |
| The racing recoveries' test waits for the fence after the answer | Weaker: the outcome was read only before the fence. It is now read after it too |
| The transport's timer test was deleted with its timer | `internal/poller` now tests the alarm |
| The entry round trip, the replay fuzzer, the other transport tests | Equivalent |

### Minor

- A page token is accepted with the opposite direction, and then returns the rows on its other side.
- Two adds to one key whose deltas sum past 64 bits are an invalid argument, even if each result would fit.

Reading the poller, the delegation of answers, the hash table, the recycled objects and the write buffer found no other defect.

## Not covered

Power loss, disk rollback and clock faults; more than 6 nodes; overload; the 1 s bound on recovering 3,000 transactions;
retention periods; the raw `Transact` stream; systems other than Linux.
