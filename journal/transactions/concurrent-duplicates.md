# The winner of two concurrent duplicates

## Problem

Without collections, lock waits were 1 ms of the mean transfer near the p99 of 9 nodes, and zero at the median ([loop-stalls.md](../performance/loop-stalls.md)). The workload submits one
transfer in 100 in two zones at once. If those are slow, they fill the slowest 1% by themselves, and no other work can bring the p99 much below their latency.

Each submission first reaches the leaseholders in its own zone. The younger one is fenced where the older one holds a key. The older one waits where the younger one does:
for that fence's round of consensus, for the younger one's Resolve, and then for its own round.

Milliseconds of virtual time in `commitbench`'s cluster at 20,000 transfers/s, for 1,000 pairs. Other transfers take 3.1 on average.

| Submission | p15 | p50 | p85 | p99 |
|---|--:|--:|--:|--:|
| The winner, before | 3.2 | 4.9 | 5.8 | 6.2 |
| **The winner, with revocation** | **3.0** | **3.1** | **3.2** | **3.4** |
| The loser, before | 5.6 | 6.9 | 7.8 | 8.3 |
| The loser, with revocation | 5.2 | 5.4 | 6.4 | 8.0 |

On real processes, its gain in the p99 is not shown. Alternating runs of 3 memory-backed nodes at 2,000/s shared four cores of a busy machine. Their p99 was 5.8, 5.9 and 6.2 ms without revocation,
and 7.2, 4.2 and 6.1 with it. Lock waits were below 0.1 ms of it in both. The losers' median fell from 5.9, 5.9 and 6.0 ms to 5.5, 4.9 and 5.5.

## Options

| Option | Result |
|---|---|
| Let both lock the other keys, since only one can insert the first | Not built. A deletion of that key between them lets both commit |
| Replicate the older Prepare as a conditional lock behind the younger one | Not built. A recovery and every successor would need the other transaction's outcome to interpret it |
| Delay the Prepares to the coordinator's own zone, so that all arrive in one order | Not built. It adds that delay to every transfer |
| **Revoke the younger Prepare while nobody knows that it is replicated** | Chosen. It needs no new command or message |

The older Prepare arrives one zone delay after the younger one, whose acknowledgement needs two. A participant that has not voted may still abort, so the leaseholder takes the
acknowledgement out of its queue, and proposes an abort with a fence and then the older Lock. The younger coordinator gets the same fenced rejection as if it had arrived second.
In the third zone both arrive together, and the window lasts until the leader's sync, when it delegates the acknowledgement.

## Why it is safe

A staged transaction commits once its coordinator or a recovery has learned that each of its Prepares is replicated. There are four ways to learn that of one Prepare:

| Way | Before the revocation | After it |
|---|---|---|
| The leader's acknowledgement | It must still be in the queue | It is replaced by the rejection, which leaves once the revocation is committed |
| A follower's direct acknowledgement | No follower may have been sent it | None is sent |
| A repeated Prepare | None may await its response | It finds the transaction closed |
| A recovery's Query | The Lock must be unapplied, and the transaction not closed | It waits until the revocation is applied |

A recovery may read a revoked STAGING record. Its Decide follows the revocation in the same log, and so finds no record.

The revocation may be lost while the younger Lock survives, and the younger transaction may then commit. Every later command is lost with it, so a write may pass the revoked
locks. **A read may not.** The first draft of the design released them at the proposal, as for any abort. But that abort is already final, and this one is not: a read would have
missed a write that commits below its timestamp.

`spec/commit` finds no violation with revocations, and a counterexample without any one of its five rules. Seven mutations of the code, one per condition, each fail a test.
The simulation's workload now has simultaneous duplicates, and 620 new seeds with 2,998 revocations passed.

## Costs

The younger submission loses even if the older one then fails for another reason, as it already did when it arrived second. It gets a retryable conflict. A Prepare without a blocker runs no new code.
