# Review of the steady path

Both parts are model-reviewed, at 31de77c, by a model that wrote none of the code or the tests in question.

## Replication, late apply, checkpoints and buffers

The review read the code beside the source of etcd raft 3.7.0, and found no fault.

| Question | Why it holds |
|---|---|
| A commit without a durable majority | The leader counts itself only after its sync, and no learner. No period runs in a joint or proposed configuration |
| A vote on stale state | Every other use of the library replays the period first. The exception, `replayFreezes`, precedes all periods |
| Reordered, duplicated or stale messages | A follower takes only the next index of its term, and a match index only rises. All else goes to the library |
| A sync that ends after its period or term | It yields the library's two responses, with the entry's term, in log order |
| A placeholder sent to a peer | Placeholders cover only synced entries, which the same replay removes from the library's unstable log |
| Compaction or a snapshot before the replay | Only applied entries are compacted, and the replay shows the library its old bounds. An installation resets the backlog |
| A read of unapplied state | A leaseholder starts when its term's first entry is applied, not when it is committed |
| A worker's checkpoint overwrites a later one | The loop cancels it under a mutex. Its rows are committed before the capture |
| A buffer used after its release | The library, the store and the group state keep only copies. Receipt buckets are not reused while a view exists |

Six deliberate faults passed the two earlier scripts in `hazards/steady_test.go`, and each fails one of the eight new ones: no term
check for an acknowledgement or for a late sync, a duplicate append taken again, a match index that falls, a rejection counted as
an acknowledgement, and a learner counted as a voter. The seeds were not run against them. No deliberate fault confirms the
scripts for a vote and for a log conflict.

## Tests that the authors of the code changed

| Change | Verdict |
|---|---|
| The frame fuzzer treats both kinds of Prepare results as one | Weaker: the frequent kind took the mutations of the rare one. Each kind has three runs with a mutation again |
| `recovery_cost_test.go` counts `Resolve` messages, which became batches | Weaker: one message could hold 125 resolutions. It now also requires one command |
| `TestShortStallCausesNoRejection` delays syncs instead of stalling disks | Stricter for the backlog, but it lost the full stall. It runs both |
| `BenchmarkOverhead` only reports failed transfers | Weaker. They are an error again, except at 200,000/s, which saturates a few cores |
| The second call of `abandonDeadNodes` | Follows the documented command, which affects only present waits. It also excused a first call without effect, which now fails. It still gives the whole cluster a second convergence timeout |
| The budgets of `commitbench` | Stricter. A batch counts as one message, and 29.8 messages and 8.1 allocations are near the limits of 32 and 12 |
| `messages_test.go`, `simulation/cluster_test.go` | As strict: a Prepare travels only in a batch, and both kinds of results match |
| The handover script and the client's congestion test | As [audit.md](audit.md) says |
| The contradiction script hides log positions instead of partitioning a node | Same assertions. It leaves out the proved rollback that `docs/guide/operations.md` warns of |
| The server's stream tests, the pacer, the lock table, the transport fixture | New types and arguments |

No other model has checked the restored tests.
