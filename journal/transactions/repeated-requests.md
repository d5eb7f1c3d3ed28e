# Requests that arrive twice, or not whole

Outside tests of commit 9d3c639 found three faults with one cause: a node judged a request by itself, without the other
deliveries and steps that belong to it.

## A committed batch reported as not committed

A proxy re-sent a committed batch to another node, which returned `ABORTED` because the ID named a different coordinator. The
docs told users to turn such retries off, which is no fix. The same definite error came from seven more places: a restarted
coordinator, a passed deadline, overload, a drain, a shutdown, a node that is starting, and a commit step whose transaction
had been cleaned up. The order can also be reversed: a first delivery is shed, and a delayed one then commits.

| Option | Result |
|---|---|
| `AMBIGUOUS` for every rejected request with an ID | Right, but each shed commit would cost an outcome query and a round of consensus, during overload |
| Return the first delivery's success | Wrong if a client reuses an ID for other operations |
| A definite error only with a proof, else `AMBIGUOUS` | Kept. The coordinator marks a rejected ID as aborted in memory. Any other node asks the record's group, which also fences the ID |

A coordinator remembers IDs for 10 s past their deadline. Otherwise each request that overload made late would need consensus.

**Why the checks missed it.** The simulation repeated committed batches, but only at the same node, and it failed only if the
second delivery *succeeded*. It now picks any node, and accepts only `AMBIGUOUS`.

## A partial commit

Admission rejected a step before the coordinator saw it, so a pipelined commit went ahead without that step. A rejection is now
a step of its own in the transaction's queue. It aborts the transaction when its turn comes, and not if a commit is ahead of it.
Two rejections do not abort: one for a role that may not write, and one for an ID that cannot be decoded, which names no
transaction. The Go client makes its first error permanent, and `Transact` ends its stream, so neither can drop a step.

**Why the checks missed it.** Overload and drains let later steps pass on purpose. Only a restore rejected them, and no
simulation closed the cluster during a transaction.

## A debit applied twice

At e58cde6 a proxy replayed an open transaction's `Multiplex` steps on a second stream. The repeated `begin` was rejected, but
the coordinator found the transaction of the other steps by its ID alone, and committed alice=80, bob=110 from 100 each.
The same gap let a step be repeated on its own stream, overtaken by the commit, or dropped.

| Option | Result |
|---|---|
| The stream rejects a step whose `begin` it has not seen | Not enough: the steps are pipelined, so the second stream submits them before it learns that its `begin` failed |
| Ignore a misplaced step, and let the original continue | Wrong without numbers: if the proxy moved the step instead of copying it, the rest commits without it |
| Require rising `request_id`s | Breaks clients, which may choose any, and finds no gap, because other requests share the sequence |
| Require `step_number` | Breaks every existing client |
| The coordinator ties a transaction to its first step's stream and checks an optional `step_number`; a misplaced step becomes a rejection in the queue | Kept |

Without numbers, a copy on the same stream is recognized by its `request_id` and content. A client may reuse IDs, so the check ends
at the first reuse for a different step. One valid sequence is now rejected: the first reuse being an equal write.
Reordering and loss cannot be detected without numbers. `Transact` checks the numbers before it merges steps.

**Why the checks missed it.** The simulation and the scripts repeated only batches and single steps after the end of a
transaction. The simulation now drops and repeats steps of open ones, and `step_order_test.go` has schedules over three streams.

## A starved reader

A fresh read waits for the locks that are present when it arrives. The leaseholder dropped it after 2 s, and each re-sent copy
took a new bound, so it never finished while overlapping transactions held adds for longer. A copy now only extends the life of the
first delivery. The wait is at most twice the longest hold. The Go client had the same fault, with attempts of 2, 4 and 8 s; only
its first attempt is short now.

**Why the checks missed it.** The simulation excuses any latency while interactive transactions run.

## A test that was wrong

`TestInconsistentMessagesCauseNoPanic` permits the deliberate stop of a coordinator whose record contradicts it, and matched that
stop by a text that 920eb37 had reworded. It passed only because no seed reached the stop, until this change altered the schedules.
The pattern now has the current text.
