# Reads, declines and lock queues that wait only as long as they must

## Problem

The benchmark's transfer was the only tuned request. Other traffic waited for things that did not concern it:

| Request | Waited for | Seen as |
|---|---|---|
| A fresh read of a hot balance | The resolution of every pending add: the Decide's round, a lazy Resolve, and another round | A read p99 near 40 ms beside transfers of 10 |
| A snapshot of all keys | Every open transaction, on any key | A p99 of 2.5 s beside one writer that stays open for 2 s |
| A decline or a repeated transfer | The refusal, then the record's abort, then a confirming read | Four round trips |
| A read-modify-write of one key | The holder's resolution. Each release and each sweep evaluated every waiter | 59/s when 300/s were offered, and fewer with more |
| A span read or span lock | Nothing, but it visited every lock or waiter of its group | 74% of the CPU after a failover |

## Decisions

**Ask the coordinator.** A commit is certain at its implicit commit, two or more rounds before its locks are resolved. The resolution
cannot move up: a recovery would take a resolved lock for a fenced one while the record is still STAGING. So the leaseholder keeps the
lock, marks it committed, and reads apply it on top of the stored version.

| Option | Reason |
|---|---|
| Make the resolutions of awaited transactions urgent | Saves only their batching, not two rounds. Kept for validations and large transactions |
| Let the acknowledgement ask for the outcome on hot keys | No faster: the question races with the acknowledgement anyway |
| Read below the undecided locks | Not fresh. On a hot key, an acknowledged add is usually above an undecided one |

**Raise an open writer's timestamp.** The coordinator's promise names the timestamp of the *question*, not its own clock. With its own
clock, a delayed promise would let a read pass that began after the writer had committed
(`TestDelayedPromiseOfAnOpenWriterLetsNoLaterReadPassItsCommit`).

**A snapshot that asks every group waits for nothing.** A commit timestamp is a lock timestamp of some group, so the highest clock covers
it. Asking every node for any snapshot would do the same, but one unavailable group would then stop snapshots of healthy spans.

**Fence every refusal of a staged Prepare.** Trusting the refusal of a Prepare that was sent only once would save the sync. But a relay or a
reconnection can deliver it twice without the coordinator's knowledge. A decline still needs its confirming read, because the idempotency key and the
balance are checked at different timestamps.

**Lock queues.** Only the oldest exclusive waiter of a key waits for its holder, and the others wait behind it. A fixed limit of the queue's length was
rejected on paper: 500 workers with long timeouts on one counter would fail where they had only waited. Without any limit, the oldest waiter is always about
to expire, so it is aborted while it holds the lock.

With a second, uncontended key in each read, the cycle had one more round trip than expected: that key's read was older than the version that the wait
returned, so it was read again. The leaseholder now tells the next waiter when the holder's write arrives, and the second read overlaps that commit.

**Reads of a hot key in a backlog.** Each read first waited for the newest undecided add, and searched the key's locks again at each wake-up, so its cost grew with the backlog.
Reads outside transactions now queue by their bounds, and only the first waits for a transaction, the oldest. A test counts the retries. No gain in throughput was measured: other load hid it.

**Contention past saturation.** With 2 of 1,000 hot keys per transaction, 8,900/s committed of 9,000 offered, but only 1,900 to 3,400 of 12,000, and 1,100 to 1,900 of 18,000 (three machines of 8 cores).
The locks are only a quarter used there. The CPU saturates first, locks are then held longer, and the retries keep it saturated. Admission did not help, since it counts each step
of a doomed attempt as throughput. One run of each option at 16,000/s, on 12 cores with other load:

| Option | Committed/s |
|---|--:|
| None | 1,764; 5,036 |
| A write of a key that was read fails at once if others already wait for it | 1,696 |
| That, and queues of at most 50 ms | 1,807 |
| **A limit on open transactions while conflicts outnumber commits** | 10,960 |
| The same from half as many conflicts | 10,289 |

The limit is apart from the admission window, because that would also hold back batches, which do not conflict.

**Indexes.** Span locks are in a treap with the highest end of each subtree. The locked keys are sorted only while spans are being read, since a
B-tree update for each lock would cost every transfer. A search for a free span took 0.4, 0.7 and 1.8 µs beside 1,000, 10,000 and 100,000 locks, including the first sort
(`go test ./internal/transaction/locktable -run '^$' -bench SpanSearch -benchtime 100000x`).

**Scans in pieces.** A scan over a million deleted rows, or the validation of a million live ones, held a loop for 150 ms or more. A resume key in the
response would cost a round trip per piece, so the leaseholder pauses the request itself. A commit's validation must be atomic with its locks, so it takes
its span locks in memory before the first pause.

**Scans without clocks.** Each scan took a new timestamp, so each scan of a transaction validated all earlier ones. A scan now reads at the timestamp
that it has, and the groups report newer commits. That makes only the returned keys fresh, so a page token outside a transaction still needs every group's
clock. `is_limit_final` tells the node that no token is needed. Within a transaction, the next page can raise the timestamp, so it needs no such field.

## The timestamp of a fresh read of a hot key

After the outcomes of the locks up to its bound, a read pinned the newest commit. On a hot key that commit had begun after the read, so the
read waited as long again for the adds below it. It now pins the highest of its bound, the resolved versions of its keys, and the commits whose *lock* timestamp is within the bound.

- **Fresh.** A transaction that was acknowledged before the read began had its lock before the read arrived, so its lock timestamp is within the bound. After the first wait it is
  either resolved or a marked commit, and the pinned timestamp covers both. The rule keeps no state, so a handover or a resolution between two evaluations cannot outdate it.
- **Whole.** The second wait is unchanged: every write that may commit at or below the result's timestamp is decided.

The second wait remains, but covers only the spread of one transaction's lock timestamps, about one zone delay.

| Rejected on paper | Reason |
|---|---|
| The coordinator responds "not acknowledged yet" for a staged transaction, and the read passes it | Wrong: recovery may have committed it and told a client, without the coordinator's knowledge |
| Pass the locks whose entry is not yet proposed | The previous batch commits above them on a hot key, so the second wait would include them |

## A repeat took two or three rounds on real processes

The scripted transfer had one conditional row. A real one has up to ten, and the rejection of a fee or audit row usually arrived first. That says nothing about the
first operation, so a read confirmed it. A fenced rejection of an existing row now waits for the result of the first operation, if that also needs an absent key. It stops
waiting as soon as any Prepare waits for a lock. The fence remains the proof of the abort, so a timeout meanwhile is still a definite error.

## A wrong answer that the seeds found

A fresh read reports the timestamp through which it is valid: just below the lowest at which an undecided write may commit. The search stopped at the first lock above the read, because lock
timestamps ascend. If another read had raised that lock's commit timestamp, a later add could commit below it, and a multi-key read missed that add. The default 32 seeds and 150 more passed; 6 of
4,080 failed, and pass with b1843f4.

## Changed tests

Five scripted cases held back a Resolve to keep a read waiting, and now hold back the coordinator's answer too. The case of a refused retry whose first delivery
is still in flight now uses a pipelined write, which is not fenced, and a new case covers the fenced one. The span lock behind a rejected writer
must commit within 4 ms of that rejection, where it had to precede the slower rejection.

## Measurements
