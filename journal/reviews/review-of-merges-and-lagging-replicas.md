# Review of the merges and of lagging replicas

The review covers the changes since e58cde6 to existing tests and checkers, the store's merges and key log (from bc20efb),
replicas with row gaps (from 4948aa4), and the merging of shards in `internal/node/runner.go`.

## Findings

**A delayed response released the second copy of some rows.** The leader took the lag from each follower response in the order of
arrival. A response from before a row gap could follow those that report the gap, after a reconnection or after a merge of shards,
which changes the connection. The leader then counted the follower as complete up to its latest acknowledgement, and left a joint
configuration. The outgoing voter was the only other holder of the gap's rows, so the loss of the leader's disk before the end
of the stream would have lost commits. The leader now ignores a report of completeness whose commit index is below the highest of
that follower; a snapshot always raises that index. `TestDelayedResponseDoesNotReleaseTheSecondCopyOfARow` fails without the fix.
The earlier checks missed it because the scripted test delivers responses in order, and the seeds check answers, not the
number of copies at each moment.

**One guard had no test.** Without `garbageFilter.retainedPrefix`, the tests of merges and collection still passed, although a deleted key
with a long history then returns. `TestMergeOfALongHistoryKeepsADeletionThatArrivesMeanwhile` now fails without it.

**One test had lost an assertion.** `TestOverloadThatDelaysHeartbeatsGivesOnlyTrueAnswers` required a queue instead of a rejection, so
its check of rejected transfers could have become dead code. It requires both now.

## Changed tests

| Change | Judgement |
|---|---|
| The witness with the longest log waits 200 ms before its read | Same assertions. A router that has seen an outage rejects until its next probe, at most 100 ms later, as it did before |
| The contradiction tests restore a volume instead of abandoning a node | Same assertions. An abandoned node can no longer return |
| The ledger's check is incremental, and compares rows by a 64-bit digest | Every corruption of the old test is detected in both modes. It adds foreign rows and a bound on reordering. A read or rejection whose timestamp is over 5 s old is checked against the later state, not at that timestamp |
| The history checker runs its checks concurrently | The same checks. Each writes only report fields that are added up |
| Chaos lists have more spans above 500 requests/s, and back off longer after a rejection for overload | The span count at the default rate is the same. A request that the generator sheds counts as failed |
| `disk-loss` abandons no node | Stricter: the repair needs no operator |
| `overload` | Stricter: it requires shedding and, from a duration of 4 s, half the peak. The end-to-end test runs for 1 s, so it does not check the latter |
| `requireBalanced` and the layout tests | Fewer triples and peers are allowed. Leases are compared among the leaseholders, whose number is now checked |
| Deleted tests of the reclaimer, recycling, split keys, the congestion estimator and the admission limit | Their subjects are gone. Adjacent keys are in the model test, which merges, and a full disk in `TestFailedMergeFailsTheStore`. The two tests of request sizes were moved |

## Checked and found sound

By reading:

- **Merges.** The ingestion lock covers a merge from its read to its excise, and the unlocked part of a long history is watched.
  A deletion stays while the other tier has an older version. The horizons are ingested with the rows that they explain. A revoked plan
  cancels the ingestion, and a plan that stays valid has no span whose rows can still arrive. The direct reader of tables stays within
  the bounds of a virtual table, orders equal keys by age, and never gets a table of format version 2.
- **Key log.** A flush ingests its hashes with its rows. A new log counts only once its start is durable, which follows all its rows. A
  sequence number is reused only if its row was lost. A filter is replaced between flushes, and is absent, not empty, until it is built.
- **Row gaps.** The bases of adds across restarts, freezes and adoptions; key lists from a source with gaps; a partial stream followed
  by one from an older source; spans that are lost and gained again; the order of the checkpoint, the flush and the log record; a second
  snapshot during that flush.
- **Merged shards.** An event is queued before its sender reads the flag, and each change of the flag is followed by a run of the new
  owner, so no wake-up is lost.

By running:

| Check | Result |
|---|---|
| `TestConcurrentCollectionKeepsReadsThroughCrashesAndImports`, 40 seeds of 9,000 steps: background merges, imports beside new writes, and crashes before a random write | No wrong read. One seed missed a count of collected versions that depended on timing, so the test now waits for a collection in each phase |
| The same test without the check of the other tier, the key log, the hashes for a filter under construction, or the deletions of key lists | Each fails within a second |
| A store of e58cde6 with three levels, value blocks and tombstones, then five rounds of writes, collection and restart by the new code | Every key and scan was right |
| Parts of the server and backup tests with `-race`, with the shards merged and split every 3 ms | No race |
| 600 simulation seeds from 770,000 with invariants, before the fix | Passed, with 13,576 installed states |

## Left as it is

A witness counts as the second complete voter of a joint configuration. Excluding it would keep the group joint for good if the new
voter is lost, because no witness is replaced during a joint configuration. It matters only after a node has lost its rows and a new
voter has also fallen behind by a snapshot within that configuration.
