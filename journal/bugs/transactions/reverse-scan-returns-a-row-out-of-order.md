# A reverse scan returned a row out of order

**Problem.** One run of `parakv bench --local --memory-backed --nodes 9 --rate 50000 --warmup 3s --duration 12s --mixed` at 2f79e4fa, on a contended host, reported 108 violations.
Only the first message was kept, and no data. A statement, which is a reverse scan with a limit of 20, returned the entries of transfers `[704363 704791 704782 … 704636]`.
The checker expected `[704791 … 704636 704628]`. **The cause was not found.**

## What the message shows

- The extra row is real. The benchmark compares each row's key and value with those that its transfer number yields, and no statement failed that comparison.
- The 19 other rows are right, and the extra one counted toward the limit. So it was inserted, and did not overwrite a row in a reused buffer.
- The fault probably lasted. The account is the busiest, with 6.1% of the statements. From transfer 704,363 to the end of the run, that makes about 111 statements, and 108 were wrong.
- The first message came within 9 ms of that transfer. That does not exclude the tables, because only that message was kept.

A busy account has more than 20 locks, so the leaseholder's first piece covers only the keys above the 20th. If those are all above the snapshot, any row that the store returns
from below that bound comes first. One sort entry of the write buffer with too high an abbreviation would do exactly that until the next flush.

## Guesses

| Guess | Result |
|---|---|
| The abbreviator is not monotonic once a busy account has its own prefix | Its prefixes ascend and are disjoint by construction. No case found |
| The insertion sort or the merge without branches pairs an abbreviation with another row | No case found. It would hit other rows 20 times as often and fail their flush, which no run has shown |
| Sort entries are recycled under an open view | That would spoil one scan, not 108. A run under the race detector, with poisoned blocks, was clean |
| Pebble's `SeekLT` passes the lower bound at the edge of a block or of a virtual table | Every path of v2.1.7 checks it. 80,000 reverse scans from above the last row of 2,000 accounts, over 4 MB write buffers, returned nothing |
| A preload's recorded moves are replayed for other bounds | They are matched by bounds and table set. A run with forced preloads and old snapshots was clean |
| The coordinator consumes the ranges of a window out of order after a split | 90 s with splits at the account's newest key, handovers and paused nodes were clean |
| The lock table's tree is out of order | Its keys are tested against the span and sorted again, so it could only hide rows |
| The key has high bits that the checker's 32-bit numbers dropped | First dismissed, because the value would not have matched. That was wrong: see below |
| The compiler's profile-guided build, or the hardware | Neither shown nor excluded |

32 further runs of the command were clean: three beside the wrong one, eight without the profile, five on a saturated machine, and 16 of 18 s on the same kind of machine with
checks of order and bounds in the store, the leaseholder and the coordinator.

## Second attempt: a wrong key instead of a wrong order

A model that wrote none of the code noticed that the generator derives a row's key, account and value from one `keyID`. If a high bit of that ID is already wrong, the row is consistent with itself,
and is really its account's highest key. The checker cut transfer numbers to 32 bits, so it printed an old transfer.

Setting bit 50 of one entry's ID in the generator of 2f79e4fa, with unchanged nodes at 3,000 transfers/s, gave the same picture: `[20011 20106 20083 …]`, expected `[20106 20083 … 19940]`, first about 100 transfers after the write,
and again in later statements. So **the message is no evidence of a wrong order.** This needs no fault in a node, but it needs a cause for the wrong bit, and none was found:

- The generator's IDs pass through one slice of a pooled `submission`, which one goroutine holds until its call has returned.
- The Go client cannot produce it. A key that changed after its value was derived fails the comparison of the value.
- The seed would decide it, since transfer 704,362 either belongs to that account or does not. It was random, and was not kept.

36 more runs of the original command at 2f79e4fa on 32 cores had no violation, 12 of them beside 16 busy loops.

`bench` now reports a wrong statement with its request and all raw rows, and keeps the data of a local cluster after a violation. The next occurrence will tell the two explanations apart.

## Decision

`Span.CheckScanKey` tests every row of a scan against its span and its predecessor, in `groupstate.State.Scan` and again where the coordinator fills a page. A violation stops the node, like any broken
invariant. A restart rebuilds the write buffer and the locks from the log, and the other replicas serve meanwhile. So a fault of this kind inside a node can no longer give this answer, and its next
occurrence names the layer, the keys and the bounds. It costs three comparisons of keys per row in each place.

Failing only the read was the other option. A node with a misplaced row would then keep its lease, and fail that account's statements until its next flush.

The check does not notice a row that is missing. Online verification compares the replicas for that.
