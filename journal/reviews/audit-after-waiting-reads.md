# Audit after the work on waiting reads

A model that wrote none of the system reviewed the changes from bde6184 to 211c9d3, and recorded Go clients under faults. It extended the driver and the
checker of [the previous audit](audit-after-sustained-load.md), whose table of promises and checks still applies. Neither is in this repository.

No run lost a commit or gave a wrong answer, and the review found no counterexample. Six checks that changed tests had lost are restored.

## Attempted counterexamples

The cases are in `internal/harness/simulation/hazards/progress_fault_test.go`. All pass, with `-seed` 1 to 8.

| Attack | Why it fails | Injected bug that the case detects |
|---|---|---|
| Recovery commits an open writer below the read that passed it | The record has the raised timestamp, and its own lock timestamp is higher still | |
| A two-round commit is raised after its last lock, so no lock timestamp covers it for a snapshot of all groups | The record's group observes the Decide before the client has a response | The coordinator promises without raising |
| A read includes an unresolved commit, and its coordinator and leaseholder crash | Only an implicit or a recorded commit is reported, so recovery derives the same timestamp | |
| The range of such an add leaves and returns, and the reports arrive again | A Commit belongs to its lock and is dropped with it | |
| A write follows the holder's proposed resolution, and the leader dies | The write is later in the same log, so it is lost too and waits again | |
| A fence is lost with its leader, and the successor accepts the write | The rejection is sent only once the fence is committed | The rejection is sent at the proposal |
| A deposed leader learns a commit index that covers its overwritten entry | `observeRole` ends the term before `handleReady` raises `commitIndex` | `endAcknowledgements` acknowledges everything |
| A range or its lease moves between two pieces of a scan | Each piece checks the lease and the route, and the coordinator repeats the range | |

These were only read: rows that are stored ahead of their entry, the queue of reads, log entry version 2, the handshake of two-way connections,
the commit state machine, and whether a paused request or a pooled buffer keeps a reference to reused memory. The runs below execute them all.

## Recorded runs

Half of the calls are those of the previous audit. The other half is new:

- Gets, limited scans, paged scans through different clients, and snapshots of three hot buckets, beside interactive writers that stay open for up to 240 ms.
- Read-only transactions of three gets or scans, and transactions that scan their own writes. Some scan 4,000 keys of one range.
- `GetForUpdate` queues on two counters, beside blind puts, deletions and adds.
- Declines, transfers that are sent twice at once, and their repetition after the response.
- Batches of 1,500 writes or up to 6 MB in one group.

From the second run on, one of five clients commits in two rounds. Three faults are new, which makes 30: a clock offset of one minute with a restart, a
change of the group count, and moves of all leases. With *one prefix*, all keys start in one range, which placement splits and moves while single nodes fail.
The nodes and the driver shared 8 cores.

| Commit | Cluster | Calls/s | Faults | Calls | Acknowledged commits | Wrong answers | Unserved | Ambiguous with contact |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 007e907 | 3 nodes | 1,000 | 27 | 105,308 | 43,975 | 0 | 0 | 0 |
| dd1da8c | 9 nodes, `-tags invariants` | 1,200 | 37 | 376,465 | 161,477 | 0 | 115 | 0 |
| bb9e305 | 3 nodes, 12 groups | 1,200 | 34 | 321,817 | 135,138 | 0 | 0 | 0 |
| 4a3da73 | 9 nodes, one prefix, two runs | 900 | 31 | 93,259 | 39,852 | 0 | 0 | 0 |
| 211c9d3 | 3 nodes | 1,200 | 30 | 294,966 | 123,273 | 0 | 0 | 0 |
| 211c9d3 | 9 nodes | 1,200 | 33 | 340,896 | 148,002 | 0 | 0 | 0 |
| 211c9d3 | 9 nodes, one prefix | 1,500 | 21 | 109,833 | 45,834 | 0 | 0 | 0 |

The runs of 211c9d3 had 162,290 requests for an outcome, 46,070 raised timestamps, 89,210 fenced rejections, 5,443 paused requests, 706 pieces that were
stored ahead of their entry, and 58 handovers. Simulation seeds 310,001 to 310,300 pass there with `-tags invariants`.

**The checks can fail.** Every run detected its corrupted records. Two builds had an injected bug, and ran for 20 s each:

| Bug | Calls | Violations |
|---|--:|---|
| The leaseholder takes an open writer's promise for 16 ms more than it says | 21,248 | 15 snapshots, 1 stale read |
| A scan omits unresolved commits that it marks itself, or that precede a newer one | 20,948 | 24 snapshots, 35 stale reads, 3 commits |

## Changed tests

Every changed or removed line of a test was read. Where a scripted case now holds back other messages, a bug was injected to see that it still fails.

| Test | Finding | Action |
|---|---|---|
| `TestLeaseTransferDelaysCommitsByAFewRoundTrips` | It had lost the scheduling stalls, but passes with them for 30 of 30 seeds | Stalls restored |
| `TestEveryCommitGetsADefiniteResponseWithinItsTimeout` | It had lost them too. It was wrong: a stall of 10 ms exceeds a timeout of 1 ms | A second test has the stalls, and allows one |
| `TestScanSeesACommitThatResolvesAboveTheLeaseholdersClock` | Its scan no longer asked for clocks, so it passed when `ReadClock` ignored locks | It runs both kinds of scan, and detects that bug |
| `TestInspectionLeavesAnOpenTransactionFreeToCommit` | Its waiter became a write, so no test listed a waiting read | New scripted case |
| `FuzzDecoderAgreesWithLockCode` | Removed with its decoder. It also checked the reuse of a decoder on 600 inputs | New test of the reuse |
| The codec's samples | The zero value was replaced | Restored |
| `TestSpanLockProceedsOnceTheOlderWriterIsRejected` | It still fails without the wake-up | Kept |
| `TestRejectedRetryIsNotReportedWhileTheFirstDeliveryCanLand` | It still fails if an unfenced rejection counts as proof | Kept |
| `TestReadSeesAnAcknowledgedIntentStampedAboveItsSnapshot`, `TestSnapshotWithAStaleDirectoryWaitsForAMovedLock` | They still fail without the wait, and the second without the check of the generation | Kept |
| `TestCommitTakesAResponseThatIsReadJustAfterItsDeadline` | Its replacements use the public API, a response that is 200 ms late instead of 1 ms, and four ends of the wait | Kept |
| `TestContradictoryTransitionsPanic` | Its replacements explore every order of events, except raised timestamps and read-only commits | Kept |
| `TestFrameSizeLimitIsExact` | Unchanged, and still run without `-race`. With it, 3 of 3 runs passed, in 7 s each | The skip is kept |

## Findings

| Finding | State |
|---|---|
| After a storm, at 13% idle cores, 115 calls with a 10 s timeout failed. A lock queue refused 49 of them. Some were retries of calls that began without a majority, which that run's driver did not record | The [limit of saturated cores](../../docs/reference/guarantees.md#limits). The errors are definite |
| With syncs of 40 ms, `TestEveryCommitGetsADefiniteResponseWithinItsTimeout` gets a definite response up to 25 ms after its timeout for 5 of 30 values of `-seed`. At bde6184, 2 of 30 did. The default seed passes | [Fixed](../transactions/ambiguity-at-the-deadline.md#the-reserve-for-an-abort-on-slow-disks). Larger log segments did not help |

## Not covered

Power loss and damaged disks of real processes, more than 9 nodes, the peak load, TLS, sharded scans, upgrades, and backup and restore. The read-only transactions have one
attempt and may conflict, so they are checked for their rows but not for availability. No metric tells a scatter from other splits, so the runs with one prefix may have had either.
