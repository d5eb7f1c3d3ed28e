# Deterministic simulation and the history checker

## Problem

The promises concern interleavings that last microseconds: a crash between a sync and its acknowledgement, a recovery
that races a delayed write. Real processes reach few of them and cannot replay one. We needed many fault schedules per
CPU second, and a judge that shares no code with the store.

## Checker

**Two families of checks.** Replay in commit timestamp order is exact and covers conditions, but it believes the
store's timestamps. Dependency cycles, balance bounds and Porcupine use only values and real time, but cover fewer
operations. Both run, so a wrong timestamp cannot hide a wrong order.

**Scans.** The obvious replay keeps a version list per key and walks a scanned span. That is quadratic when most keys
of the span are created later, as audit rows are. Instead, reads are sorted by timestamp and checked against the
current state, with a segment tree of the existing keys. The same tree type holds the newest acknowledged write per
key for freshness. In the dependency graph a scan precedes the creator of every list that it did not see; auxiliary
vertices in a segment tree reduce those edges to a logarithmic number. `BenchmarkCheck`, one run each on 4 cores:
100,000 transactions in 2.0 s, 1,000,000 in 20 s.

**Adds are not linearizable.** Two adds do not conflict, so their timestamps may oppose real time. Freshness therefore
compares an add only with overwrites, and Porcupine skips keys with adds.

**Unknown outcomes** are inferred from a unique value that a read saw. The first version was wrong: an ambiguous put
of "1" counted as committed when a read saw the result of someone's add (5 of the first 1,000 seeds). Keys with adds
no longer identify an author.

## Simulation

| Decision | Alternative | Reason |
|---|---|---|
| `SyncLog` is a coroutine, suspended inside the file's sync | Call it after a delay | Records appended during a sync would look durable |
| Pebble's memtable never fills; flushes are explicit, and a fault adds random ones | Small memtables | Durability would depend on Pebble's goroutines |
| `CrashClone` keeps all or none; torn sectors are copied from the seed | `UnsyncedDataPercent` | It draws in map order |
| A crash inside a loop copies the disk and mutes the process | Panic in `SendFrame` | A panic leaves mutexes held |
| A store error forces a flush at once | Fail the next write | The next write may be a background compaction |
| Each seed enables a subset of faults and actions | All, always | With everything on, a majority is rarely up |

Replay was identical in 100 of 100 seeds, by a hash of every frame and response with its time.

**Closed-loop clients were too weak.** They all blocked during a failover, so few requests met a new or deposed leader.
Open-loop bursts raised commits per seed from 89 to 165, and CPU per seed from 0.25 s to 0.45 s. Statement coverage
(94.7% of the protocol packages at that point) showed that a replaced replica almost never returned: 3 of 3,000 seeds
removed one. Long outages raised that to 236 of 4,000, and found bug 3.

## Bugs found

Seeds are those of the commit before the fix; a change to the protocol or the workload changes what a seed does.

| # | Seeds | Symptom | Root cause | Fix |
|---|---|---|---|---|
| 1 | 317, 443, 886 | One disk loss left a group, or the system group, without a majority for good | Raft does not sync the commit index, so a restart after a finished repair returned to two voters and a learner | Applying a membership change appends a log record |
| 2 | 740 | A valid timestamp was refused as an invalid argument | Restarts move cluster time ahead, and a partitioned node lagged by more than 2 s | The refusal is retryable |
| 3 | 192 | A repair never finished | A removed learner asked only the listed replicas to confirm its removal; none had data, and one needed its node | It also asks the leader that addresses its successor |
| 4 | 5105 | A removed replica kept its data and sent heartbeats for good | It led an old term, all its peers had left the group, and only followers asked about their removal | A leader asks too |

None was a wrong answer or a lost write. Besides the inference above, two failures were the harness's own: it required
a later scan page in a transaction to be fresh as of that page, although the token pins the first page's snapshot; and
it expected an answer to a step that was sent before a restart.

After fixes 1 to 3, seeds 1 to 4,000 passed: 656,278 commits, 68,184 ambiguous results, 12,779 recoveries that committed,
4,168 that aborted, 9,536 replayed writes and 17,879 snapshots, in 255 s on 8 cores. Seeds 4,001 to 5,500 then found
bug 4. With its fix and with direct acknowledgement, seeds 4,601 to 6,100 passed.

## Injected bugs

Each is a one-line change, applied with `go test -overlay`. The seed is the first that was reported.

| Injected bug | Seed | Detected by |
|---|---|---|
| Recovery does not fence an absent write | 12 | The coordinator's assertion on the record |
| Recovery does not fence an absent record | 2 | Outcomes |
| Recovery ignores the stamps of listed writes | 1 | The coordinator's assertion |
| STAGING omits pipelined writes in flight | 3 | The coordinator's assertion |
| The coordinator aborts without the record | 2 | Outcomes |
| Receipts are ignored | 2 | Outcomes |
| Writes are accepted past the deadline | 126 | Replica digests |
| A re-sent write is evaluated again | 1 | Replay of a failed condition |
| No outcome is kept after cleanup | 2 | Outcomes |
| The record is cleaned up before every lock is resolved | 446 | Replay of a scan |
| A write does not validate the version that was read | 5 | Replay of a commit |
| Scanned spans are not locked | 68 | Replay of a commit |
| An add ignores the bounds of pending adds | 39 | Replay of a commit |
| A debit relies on a pending credit | 1 | Replay of a commit |
| A fresh read uses an old timestamp | 2 | Freshness |
| A multi-group read has no second round | 2 | Replay of a read |
| No wound-wait | 30 | Latency without a fault |
| A lease never expires | 29 | Replay of a failed condition |
| A promise counts in any epoch | 319 | Replay of a read |
| A follower votes on suspicion, despite its promise | 32 | Replay of a scan |
| A transfer does not end the lease | 4 | The replica's assertion on a dropped proposal |
| A follower acknowledges before the sync | 2 | Data loss on an intact disk |
| The log is truncated without a flush | 9 | Data loss on an intact disk |
| A snapshot is acknowledged without a flush | 5 | Data loss on an intact disk |
| A rollback is not detected | 19 | Convergence |
| Cluster time follows the node's own fast wall clock | 7 | Premature expiry |
| Recovery ignores the record's `MinTimestamp` | none in 300 | Probably equivalent: frames carry clocks, so the record's stamp is already higher |
| A follower does not move its clock above the granted ceiling | none in 1,000 | **Missed** |

Wound-wait, the epoch and the early cleanup also survived their first 300 seeds. Timeouts hid the deadlocks, so the
latency check was added; staged partitions were added for the epoch. The ceiling matters only if a leaseholder's clock
jumps ahead, it serves a read, and no frame carries that clock to a follower. Random faults did not produce that;
the scripted `TestSuccessorWithASlowerClockStartsAboveTheLastRead` detects it.

## A host that stayed down

Seed 12026 at 083598c left the system group with two replicas for a minute. The run had put a decommissioned node's disk back
on a host that had since joined under a new ID. The host exited for good, so the new ID was lost, and the 5-minute repair delay
exceeded the minute allowed for convergence. The product was right. Such a host now restarts with an empty disk.

## Tests that were pinned to seeds

Two expected failures once ran seeds 50000934 and 50001638. Any change to a node could make them pass or fail differently, so scripts replaced them, with the fixes of
[the ambiguous commit](../bugs/transactions/forwarded-commit-is-ambiguous-with-contact.md) and [the slow scan](../bugs/transactions/wide-scan-is-slow-without-a-fault.md).

## The cost of a seed

Sixteen seeds and their restores took 144 s of CPU time with `-tags invariants` on a busy machine. Each figure is one run.

| Change | Gain |
|---|---|
| Released memory is poisoned with copies instead of single bytes | 144 s to 81 s |
| A build whose copy of Pebble omits the stack from its message about an unclosed table. The check remains | That stack took 22% of the rest, and a lock of the whole process. The repository keeps the unchanged module |
| `GOGC=400` or `800` instead of 100, in one process per core | 3 and 6%, for 1.6 and 4.3 times the memory |

A seed then takes about 3.7 s. The remaining profile is flat, apart from 15% for poisoning and clearing write buffers that are sized for 256 MiB.

## Seeds that still fail

The first two failed once in about 10,600 seeds, on the commits from cf5faf4f to 9ba2d7a4. None has a wrong answer.

In seed 60010333 of 9ba2d7a4, a snapshot takes 1.015 s to open without a fault, and the limit is 1 s. Its node has three admission slots per loop and is offered slightly more than it serves,
about 105 requests/s. The latency of all its requests rises together. Admission lets such a backlog wait for up to 70% of a timeout, which is 1.05 s here.
So the check is stricter than the documented queue. Neither was changed.

In seed 60003166 of 8a1f6799, two commits are ambiguous while two zones have been up for over 2 s. One voter of their record's group had lost power before the
other two stopped, and the third was cut off after the restart. That is the known issue "Two running replicas can wait for the third". The checker was left as it is,
because excusing that wait could hide a longer one.

In seed 101000494 of v0.2.1 and v0.2.2, the first page of a scan of all keys takes 1.088 s without a fault. Its pieces have one key, its loops run every 8 ms, and large reads were queued 903 times in those 3 s.
The cause was not traced further. `TestScanOfOneKeyPerPieceEndsWithinASecond` is its expected failure.

In seed 60015685 of 6e7ae247, a page of a scan takes 1.148 s without a fault. That is [fixed](../bugs/transactions/one-slow-result-delays-a-page.md).
