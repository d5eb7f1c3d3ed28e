# Two adds on one key committed against their order in real time

**Fixed, except between unrelated clients while clocks are frozen.** Found by a model that wrote none of the code, checking a record of clients under pauses.

**Symptom.** After a node's pause, a credit was acknowledged. A later add to the same balance committed 45 ms below it, so a read at the later one's commit timestamp lacked the credit.
Fresh reads were right, and the history was serializable.

**Cause.** An expired promise steps the clocks of one group by 50 ms, and the first transaction commits at its highest stamp. The balance's leaseholder has seen neither the step nor the outcome. Any other write
would wait for that outcome, but an add is stamped beside the pending one.

**First fix, replaced.** It took a stamp plus the time since its Prepare was *sent* for that leaseholder's clock, and sent the coordinator's clock if the commit timestamp was higher. That estimate
is an upper bound. A model that tested it showed that a lock wait hid the step, and so did a delayed Prepare. `GetOutcome` was not covered, and the clock request gave up after 100 ms.

**Second fix.** The coordinator keeps a lower bound of each clock that has stamped an add: the stamp, or the node's latest frame, plus the time since its *receipt*, less the slew and 1/16 for drift.
The response waits until the bounds pass the commit timestamp. If that takes over 10 ms and over a round, it waits for a clock request instead, for up to 1 s. A frame counts for at most 10 ms above the stamp,
because its sender may have lost the lease before a step. The rule applies where the response is sent, so it also covers a commit that a recovery has decided, and delays no resolution.
`GetOutcome` raises the clocks of all groups of a record that still exists.

**Rejected.** Without an assumption about clocks, the leaseholder needs a message that follows the last stamp, which is a second round trip in every transfer. A trial raised a simulated transfer from 3.3 to 5.9 ms,
and a commit in one round trip is itself a promise. It would also withhold a commit's response for as long as a leaseholder is unreachable.

**What that left open.** A frozen clock; a clock request without a response; and a lease or range that moves to a node that has missed a step. The [third fix](#third-fix) closes the last two.

**Tests.** These failed with the first fix, by 1.4 to 91 ms: `TestAddsOnOneKeyKeepTheirOrderIfADelayHidesTheClockStep`, `TestAddsOnOneKeyKeepTheirOrderAfterTheLockWaitOfAStagedCommit`,
`TestAddsOnOneKeyKeepTheirOrderAfterAnOutcomeQuery` and `TestAddsOnOneKeyKeepTheirOrderIfTheClockRequestGetsNoResponse`. `TestAddsOnOneKeyKeepTheirOrderIfTheirLeaseholdersClockIsFrozen` is the expected failure.
The two finders' scripts find no inversion in 449 and 1,191 pairs. A history checker that also orders adds passed 150 seeds with either fix, so it is not kept.
`TestScanSeesACommitThatResolvesAboveTheLeaseholdersClock` relied on the hidden step. It now scans after an acknowledged put, and after a committed add whose response is held.

**Cost.** Simulated transfers on 15 nodes, in ms:

| Load | p50 before | p50 after | p99 before | p99 after |
|---|---|---|---|---|
| 1,000 per second | 3.45 | 3.49 | 3.88 | 4.13 |
| 21 per second | 3.34 | 3.63 | 5.74 | 5.72 |

`GetOutcome` of a commit takes one or two more requests.

These figures are from a version that read the latest frame only when a stamp arrived. A model that tested it showed a regression: the allowance for drift grew with the add's age, so a commit 250 ms after its add
took 19.6 instead of 5.1 ms. The bound is now computed at the commit. `TestOldAddDelaysItsCommitByAFewMilliseconds` failed before with 6.7 ms, and now measures about 0.3 ms.

Three alternating runs of `parakv bench --local --duration 12s --warmup 3s` on a shared 32-core AMD EPYC virtual machine show no cost of that version beyond their noise. The gain at 60 nodes was not traced.

| Run | Before | After |
|---|---|---|
| `--rate 1000`, transfer p50 in ms | 4.15, 3.81, 3.86 | 3.67, 4.04, 3.93 |
| `--rate 0`, thousand transfers/s | 87, 117, 124 | 125, 95, 106 |
| `--nodes 60 --rate 50000`, transfer p99 in ms | 49.8, 57.4, 41.9 | 25.3, 29.5, 26.0 |

## Third fix

Both cases had only been reasoned from the code. Scripts now reproduce them: a successor whose frames are 15 ms late commits 11 to 12 ms below the acknowledged add,
and a group that is cut off before a step of 1.5 s commits 469 and 495 ms below it. They are `TestAddsOnOneKeyKeepTheirOrderAtALaggingSuccessor` and `TestAddsOnOneKeyKeepTheirOrderAtAnUnreachableLeaseholder`.

The rule is now that no commit is acknowledged without a proof. `coordinator/add_order.go` lists the three. The options below without numbers were reasoned, not built.

| Case | Option | Result |
|---|---|---|
| Moved | The successor waits for the outcomes of all inherited adds | One undecidable or open add would stop a hot account after each lease move |
| | The successor steps its clock past the window | The steps of many groups add up, and each delays other commits |
| | The coordinator waits for the clocks of all three replicas | It hears from a follower once a second, so the allowance for drift reaches 60 ms |
| | **The wait for the stamping clock counts only within 200 ms of the stamp, and in that window a successor waits for inherited outcomes** | Chosen. The stamp is in the log, so both sides agree on the window. A failover starts beyond it |
| Unreachable | Wait for the group without a limit | A committed transaction would be unanswerable for a whole outage |
| | Limit a commit timestamp to a distance from its stamps | Recovery would need the same rule, and each transfer that waits out a failover would abort |
| | **Wait until a majority's clocks have passed the timestamp, and then for one promise** | Chosen. It needs no stamp, so `GetOutcome` uses it too |

The window exceeds half of the longest round trip with which leases work, so distance alone never costs a request. It replaces the limit of 10 ms on a frame's credit.
An interactive add that is older would need a clock request after the commit, so the commit sends it again in its own round. Two tests relied on an old add being unlisted, and now use a younger one.

**The client's timestamp.** Observing `after_timestamp` would save a wait, but any bound on it can be repeated to drag cluster time forward. So the coordinator waits for its own clock instead.
A valid value has come from a node, so the wait is at most the lag between two nodes, less the client's round trip. It also holds with frozen clocks, and across keys.

**Still open.** Between unrelated clients, the first and third proofs assume that monotonic clocks run, within 5%. The third also takes the directory's voters for the group's, which they are not during a replica move.

## Without an assumption about clocks

**A lower bound.** `spec/frozenclock` has no protocol. The transfer's other group has served a read at any timestamp, so the transfer commits above it. A later add that asks only
its own group is ordered only if that group has heard of the timestamp. In 238,362 executions, the coordinator knows that after three message delays at the earliest, and has committed after two.
No protocol therefore acknowledges every transfer in one round trip. An add could instead ask every group, or wait for the pending adds, but then a hot account depends on other groups, or takes the second round itself.

**An attempt.** The bound leaves room for a protocol that is slow only while clocks differ. A frame whose clock has passed the commit timestamp is a proof without any rate, and
under load such frames arrive anyway. e3f036f5 waits up to 2 ms for one from each leaseholder of an add, then sends the clock request, and drops the third proof. The next commit removes it.

`commitbench` has nine nodes in virtual time and a round trip of 2 ms between zones. Latencies of a transfer, in ms:

| Transfers/s | Mean before | With frames | p99 before | With frames |
|--:|--:|--:|--:|--:|
| 100 | 2.79 | 3.50 | 4.69 | 6.39 |
| 1,000 | 2.87 | 3.79 | 3.35 | 9.02 |
| 10,000 | 3.12 | 3.83 | 3.40 | 9.59 |
| 50,000 | 3.10 | 3.12 | 3.43 | 3.74 |

It is nearly free only while every link is busy. Otherwise the follower has acknowledged the Prepare, and the leaseholder has no reason to send a frame. The frozen script no longer shows an inversion,
but only because its commit becomes ambiguous. So does a committed transfer beside any unreachable group of its adds, and `GetOutcome` fails: two more tests of the order failed that way.
The attempt was rejected, and the entry is now an inherent limit. It was not measured on 60 nodes.
