# A planned lease move costs under three rounds

## Problem

On separate machines, `routing` or `clock_wait` was the longest stage of most of the slowest transfers once leases moved
([where the time goes](../performance/where-the-time-goes.md)). A slow leader can be left early only if leaving is cheap. The target was a delay of at most 3 R at 50,000 transfers/s.

## Measuring

**Exact.** `TestPlannedLeaseMoveDelaysTransfersBriefly` in `commitbench` runs the same 50,000 transfers/s on 9 nodes twice in virtual time, with and without moves, and subtracts the latencies of each transfer.
R is 2.6 ms. It moves both leases of the node with the busiest account. In its second case, that node pauses for 40 ms after the batch of events in which it starts the moves.

**Real processes.** `scripts/measure-lease-move.sh` times 90 small transfers around each move, beside the benchmark, and compares the slowest with that of a window without a move.
Its first version compared the benchmark's slowest transfer in seconds with and without a move. That failed: on an idle 32-core machine, seconds without a move already exceeded the p99 by 2 to 8 R,
so 4.4 to 8 R before the first three changes and 4.0 to 5.5 after them showed nothing. The present figure also has a bias. It is a difference of two maxima, so noise hides part of the delay.

## What a move waited for

| Wait | Rounds |
|---|--:|
| The target acknowledges the last entry, and gets `MsgTimeoutNow` | 1.4 |
| Its election | 1 |
| The first entry of its term | 1 |
| It responds to the routers' probes, and they send their parked calls | 0.8 |
| An add asks for the outcomes of the [inherited adds](../bugs/transactions/adds-commit-against-real-time.md#third-fix) on its key | 0.8, or up to 200 ms if one is undecided |
| A repeated Prepare waits for another entry | 1 |
| Each turn of a predecessor that pauses: one for `MsgTimeoutNow`, and one to redirect each caller | A pause each |

**Wrong guess:** I expected a wait for the predecessor's ceiling, or for a first promise. There is none. `MsgTimeoutNow` already carries the exact clock, and promises are between nodes, so the target has them.
`clock_wait` was long only where a node had stalled. It then follows from the distance between a commit's stamps, and no move causes it.

## Changes

Each row has the longest delay in R, without and with the change, on top of the rows above it. The exact test became stricter three times, so only the two figures of a row compare.

| Change | Case | Before | After |
|---|---|--:|--:|
| The replicas redirect to the target, which queues requests during its election | Any two groups | 4.2 | 4.2 |
| `MsgTimeoutNow` follows the last entry at once | Any two groups | 4.2 | 3.5 |
| The predecessor postpones its vote until it has responded to its last entries | Any two groups | 3.5 | 2.8 |
| Coordinators report their commits to the target during the election | The busiest account | 3.5 | 2.7 |
| A repeated Prepare whose lock is applied gets its response at once | The same, and the predecessor coordinates nothing | 3.6 | 2.8 |
| | It also pauses | 4.5 | 3.5 |
| The predecessor announces the target to its coordinators, which re-send their Prepares. With the two changes above | It also pauses | 18.5 | 3.5 |
| A coordinator waives the clock proof of an add that blocks others for over a round | One open or blocked add | 197 ms | Under 30 ms |
| **All, from b943da1c** | **The final test's first case** | **4.7** | **2.8** |

The queue alone gained nothing, because the routers had already parked during the wait for the acknowledgement. It needs the early `MsgTimeoutNow`.
The same test counts 1,076 transfers that are delayed by over a round before, and 465 after.

Real processes, with all leases of one node. Each value is one run on a 32-core virtual machine that other work shared, with the data on tmpfs and R of 2.3 to 2.4 ms. The build after has no PGO, and only in the last row the waiver.

| Setting | Median delay before, R | After | 90th percentile before, R | After |
|---|--:|--:|--:|--:|
| 9 nodes, 25,000/s, 30 moves | 4.0 | 1.4 | 5.9 | 2.4 |
| 60 nodes, 10,000/s, 25 moves | 5.2 | 1.7 | 6.9 | 4.9 |
| 9 nodes, 25,000/s, 25 moves, alternating | 4.2, 2.5 | 0.6, 2.9 | 7.3, 13.2 | 7.7, 7.9 |

The slowest transfer of a window without a move took 13 to 20 ms in these runs, and one pair shows no gain. **So the target is not confirmed on real processes,** and the final code did not run at 50,000/s on an idle machine.

## Why it is safe

No rule of [`spec/lease`](../../spec/README.md#leases) changed. The model already sends `MsgTimeoutNow` when the transfer starts, ignores logs, and delays votes without limit.
A queued request, a postponed vote and the response to a repeated Prepare all equal a delayed message. An announcement only changes a route, and a reported commit is a fact.

The waiver replaces the proof that assumes running clocks with the one that takes a message. `TestAddsOnOneKeyKeepTheirOrderAfterTheSuccessorHasPassedAnUndecidedAdd` fails, by 11 ms, if the coordinator sends the waiver but ignores it.
Its two flags need cluster version 2. The announcement is a redirect for a call that does not exist, which v0.1 ignores.

`TestLeaseMoveSeedsKeepEveryGuarantee` starts faults during the elections. Before the waiver, 400 new seeds passed. With it, 600 others passed, with 39,034 lease transfers and 72,781 queued requests,
and so did 300 new seeds of `TestSeedsKeepEveryGuarantee`, with 5,982 lease transfers.

## Costs

- If the last entry to the target is lost, the target now campaigns and loses, and another replica is elected. `TestGroupElectsAnotherLeaderIfTheSuccessorMissesTheLastEntry` bounds that at 100 ms.
- For up to 100 ms of an election that does not finish, commits take locks in other groups. Before, they waited at their coordinators from the first redirect.
- A move costs one message per recent coordinator loop, one per unresolved transaction of the group, and a copy of each outstanding Prepare. A leaseholder stores one map entry per batch of Prepares.
- A transaction that has waived its stamps commits two round trips later.

## Not built

| Option | Reason |
|---|---|
| The predecessor votes unasked, with the order to campaign | It saves 0.8 R for queued requests. But it ends the term before the last round of entries is acknowledged, and those callers then wait as long as the queue does now. The vote would also depend on a log that the voter has not seen |
| The third voter votes unasked | 0.4 R, for a new message and a new rule in the model |
| The target serves before its first entry is committed | Its lease needs an acknowledgement of the term, which takes the same round |
| A successor passes inherited adds after a round trip to the clock that stamped them | A frozen predecessor would then break an order that holds today |
| A coordinator waits for the successor's clock instead of waiving the proof | The same, for a frozen successor |

## What remains

The floor of this design is 2.4 R: one hop, the election and the first entry. **With a predecessor that pauses, the target is missed at 3.5 R,** for adds on a key that its last entries have added to.
If the paused node also coordinates such an add, they wait for the whole pause, or 200 ms at most: the exact test measured 16.8 R for a pause of 40 ms.
