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

**Indexes.** Span locks are in a treap with the highest end of each subtree. The locked keys are sorted only while spans are being read, since a
B-tree update for each lock would cost every transfer. A search for a free span took 0.4, 0.7 and 1.8 µs beside 1,000, 10,000 and 100,000 locks, including the first sort
(`go test ./internal/transaction/locktable -run '^$' -bench SpanSearch -benchtime 100000x`).

**Scans in pieces.** A scan over a million deleted rows, or the validation of a million live ones, held a loop for 150 ms or more. A resume key in the
response would cost a round trip per piece, so the leaseholder pauses the request itself. A commit's validation must be atomic with its locks, so it takes
its span locks in memory before the first pause.

**Scans without clocks.** Each scan took a new timestamp, so each scan of a transaction validated all earlier ones. A scan now reads at the timestamp
that it has, and the groups report newer commits. That makes only the returned keys fresh, so a page token outside a transaction still needs every group's
clock. `is_limit_final` tells the node that no token is needed. Within a transaction, the next page can raise the timestamp, so it needs no such field.

## Changed tests

Five scripted cases held back a Resolve to keep a read waiting, and now hold back the coordinator's answer too. The case of a refused retry whose first delivery
is still in flight now uses a pipelined write, which is not fenced, and a new case covers the fenced one. The span lock behind a rejected writer
must commit within 4 ms of that rejection, where it had to precede the slower rejection.

## Measurements
