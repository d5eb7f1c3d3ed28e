# Bulk work yields to commits

**Problem.** `bench --mixed` had 2.7 times the plain p99, 500 scanners got a tenth of the throughput of 150, and three known issues
described small reads behind large ones. Reads had six separate limits: bytes per batch, deferral after 8 pieces, a rate for large results, a
queue of refused gets, a count of keys, and held rows. Most counted rows after they were read. None bounded the share of a loop:
bulk reads could take as long as the rest of each batch.

**Design.** [docs/guide/bulk-work.md](../../docs/guide/bulk-work.md) has the rule. Five of the six limits are deleted. Held rows remain as a backstop for reads that wait for locks.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is bulk? | The size that a read reaches, or a mark | Only a mark: the careless scan is the common case |
| How does a loop know that commits run? | Coordinators count small commits, and frames carry the result over two links | The loop's busy time includes the bulk work. Log appends and Prepares count an import as payments, so it would throttle itself |
| One link or two? | Two | With one, a scan whose coordinator had no commits ran unthrottled: 17.6 ms beside commits against 20.0 without, in the simulation |
| A connection for the lane? | None. Credits bound the bytes on the existing one | A second connection needs its own liveness and ordering, and shares the bottleneck's queue anyway |
| Order in the lane | Fair by bytes, transactions first | FIFO puts a read of 100 KB behind whole windows of full scans |
| A first attempt of a large get | Spare credit if there is any | Always a refusal: a lone get of 100 KB would take three round trips |
| Shares | Separate for scans and for the feed and expiry | One share: 50,000 transfers/s expire about 275,000 rows/s, which a sixteenth may not cover |

## What failed

- **Results of one piece for every scan.** A seed with pieces of 400 bytes needed a round trip for every few rows, and its audit outlasted the
  history retention. Real scans of one range would have taken four times the round trips. Without commits, a result may now take the whole lane.
- **Yielding only to commits.** Behind 8,000 refused gets a small one took 683 ms, because the lane took most of the link. A loop whose
  admission queue is in use now applies the full pause, and the test's limit of 500 ms holds.
- **Equal shares for gets.** A model that wrote none of the code ran 24 gets of 15 MiB beside 2,000 commits/s. All admitted ones timed out together, and 22 failed, where
  none had before. A scan can end its page, but a get loses its work. So an overdue get now stops pausing, oldest first.
- **A pause in proportion to the rate, full at 1,000 commits/s per loop.** In the same test, a lone large get was 16 times slower on mostly idle loops. The pause now grows with the square of the rate.
- **Cancelling the window at a truncated range,** as before, was kept only for small windows. With small results it would discard most rows. The range now continues alone.

## Measured

[The benchmarks](../performance/benchmarks-up-to-v0.1.0.md#bulk-work) have the p99 at 50,000 transfers/s. The share and the chunks were measured only together, in single runs on a contended host,
and not three times each. Four scans no longer raise the p50, but the p99 was still 1.9 times the plain one, and 1.7 times with the feed.

**Why `--mixed` is slow.** The guess was that reads occupy the loops. The stages of its p99 say otherwise:

| Stage, ms | Plain | `--mixed` before | After |
|---|--:|--:|--:|
| The generator starts the transfer late | 1.2 | 27.1 | 22.5 |
| Between client and node, and the client's receiver | 2.1 | 11.9 | 13.3 |
| The leader's queue and work | 1.6 | 16.6 | 4.7 |

So the rule cut the nodes' part to under a third, and most of the rest is in the generator's process. One read per transfer alone cost 1 ms. The audit's rows
are the probable cause: the generator had seven processors, used five, and took 10 to 18 ms per garbage collection in a smaller run. It now gets a processor
per kind of bulk reader, and chunks reuse their buffers. Neither change was measured at that rate. A ledger should run its scans in another process than its payments.
Long tasks on the loops are not the cause: in about 12 s of statements and scans, four pieces took over 0.4 ms of CPU time, and none over 0.8.

The feed's pages are read beside the loops, where the share does not apply. That was 17% of a node's CPU time in a profile, and is the next thing to reduce.

Beside 8,000 gets of 1 MB on four shared cores, the slowest small get took 127 ms instead of 1,222, and no large one timed out instead of 286. But 5,452 were served
instead of 6,722. Beside 2,000 scans of 1 MB it took 376 ms instead of 1,406. Without commits, an import, an export and a scan of 500,000 rows took about as long as before.

With three nodes on four shared cores, 500 concurrent scans of 10,000 rows completed 70.6 per second without a failure, against 18.9 with 596 failures.
Eight scanners had 49 and 65 per second. These are single runs on a busy machine.

## Relayed calls

Only a Prepare of 16 KiB or more waited for its path to drain before a resend. Every overdue read, scan or Prepare now does, which deletes the
threshold. A lost small Prepare behind a relay is repeated one round trip later than before.

## Unary overload

A node refused calls past 32,768 before it read their transaction IDs, so the refusal was indefinite. It now refuses requests from 16,384 on
after reading them. At 25,000 calls/s against one core, 67,024 were refused definitely and 1,069 unread, against 41,818 indefinite errors. Only 56,907 committed
instead of 83,182. The shorter queue explains 16,384 of those, and the rest is probably the CPU time of the refusals. Each is a single run.
