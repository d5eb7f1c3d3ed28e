# Injected bugs after the rebuild of the commit path

Batch messages, pooled transactions and the steady replication path changed what every seed does, so the results in
[simulation.md](simulation.md) no longer showed that the tests detect anything. Its 28 bugs were re-created from their
descriptions at 68a2e1a, with three more for the steady path. Each is a one-line change, applied with `go test -overlay`.

**Of 31 bugs, 28 were caught, 3 were missed, and none was left untried.** The seeds caught 25, and the scripted hazards 3.

Each bug ran `go test -tags invariants ./internal/harness/simulation -run Seeds` with seeds 1 to 32. Those that no seed
reported ran more seeds, and tests of `hazards` with `-failfast`. The three missed ones passed every test of `hazards`.
The unchanged code passed seeds 1 to 32 and `hazards`. The table has the lowest failing seed.

| Injected bug | Seed | Detected by |
|---|---|---|
| Recovery does not fence an absent write | 1 | The coordinator's assertion on the record |
| Recovery does not fence an absent record | 1 | Outcomes |
| Recovery ignores the lock timestamps of listed writes | 2 | The coordinator's assertion |
| STAGING omits pipelined writes in flight | 1 | Replay of a scan |
| The coordinator aborts without the record | 2 | Outcomes |
| Receipts are ignored | 1 | Outcomes |
| Writes are accepted past the deadline | none in 128 | `TestFirstDeliveryAfterTheSecondWasResolvedHasNoEffect` |
| A re-sent write is evaluated again | 25 | Replay of a read |
| No outcome is kept after cleanup | 1 | The response to a second delivery |
| The record is cleaned up although a resolution timed out | 19 | Replay of a read |
| A write does not validate the version that was read | 2 | Replay of a commit |
| Scanned spans are not locked | 6 | Replay of a commit |
| An add ignores the bounds of pending adds | 110 | Replay of a commit; `TestUnboundedDebitWaitsForAPendingDebitWhoseBoundItWouldBreak` |
| A debit relies on a pending credit | 4 | Replay of a commit |
| A fresh read uses a timestamp that is 100 ms old | 1 | Freshness |
| A multi-group read has no second round | 1 | Replay of a read |
| No wound-wait | 67 | Latency without a fault; `TestOnlyOneSideOfAReadWriteCycleCommits`. In 32 seeds, **only a minimum path count** failed |
| A lease never expires | 5 | Replay of a read |
| A promise counts in any epoch | 73 | Replay of a read; `TestHeartbeatReplyDoesNotReviveADeposedLeader` |
| A follower votes on suspicion, despite its promise | none in 300 | **Missed**; now `TestFollowerThatSuspectsTheLeaderKeepsItsPromise` |
| A transfer does not end the lease | 4 | The replica's assertion on a dropped proposal |
| A follower acknowledges before the sync, outside a steady period | none in 300 | **Missed**; now `TestLargeEntryOnOneDiskIsNotAcknowledged` |
| The log is truncated without a flush | 1 | Data loss on an intact disk |
| A snapshot is acknowledged without a flush | 2 | Data loss on an intact disk |
| A node ignores a peer's proof of its rollback | 6 | Convergence |
| Cluster time follows the node's own fast wall clock | 3 | Premature expiry |
| Recovery ignores the record's `MinTimestamp` | none in 128 | **Missed**, as before; probably equivalent, because frames carry clocks |
| A follower does not move its clock above the granted ceiling | none in 128 | `TestSuccessorWithASlowerClockStartsAboveTheLastRead` |
| Steady path: a follower acknowledges to the leader before the sync | 4 | Data loss on an intact disk |
| Steady path: a follower acknowledges to the coordinator before the sync | none in 128 | `TestWriteOnOneDiskIsNotAcknowledged` |
| Steady path: one durable copy commits an entry | 1 | The assertion on the period's replay |

## The two new misses

Seeds 2 and 32 once caught the early acknowledgement and the vote on suspicion. The likely cause of the first miss is that
most appends now take the steady path, so few crashes meet an unsynced append of the Raft library. The cause of the second
was not investigated; the re-created change may also be narrower than the original. Each now has a scripted test that fails
with the bug and passes without it.

The default seeds have little margin for three bugs: only one seed of 32 caught the early acknowledgement to the leader on
the steady path, the early cleanup, and the unlocked spans.
