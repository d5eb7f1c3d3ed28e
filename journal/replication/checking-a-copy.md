# Checking a copy

A [defect of the exporter](../bugs/storage/copy-omits-rows-beside-large-values.md) lost rows, and nothing stood between that copy and a lease.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A row count or a digest at the end of a stream | The code that omits a row also omits it from the digest. v0.1.1 sends none |
| The sender reads each stream twice | It covers neither the importer nor a sender of v0.1.1 |
| Only checks of order and bounds | They are kept, but an omission leaves a valid stream |
| An ordinary pass before the lease | It needs all three voters, waits for old locks, omits recent outcomes, and reads the whole group after each short outage |
| **The pages of verification, between the copy and one voter** | |

## Cost

`BenchmarkRebuild -rebuild-bytes 800000000 -rate 2000`, with three nodes and the load on four cores, alternately. Other work kept the machine's load average at 35 to 60.

| | v0.1.1 | With the comparison |
|---|---|---|
| Rebuild of about 1 GB | 12.5, 12.0 and 8.6 s | 30.0, 21.9 and 15.8 s |
| CPU time of the receiver | 14, 15 and 12 s | 33, 28 and 21 s |
| p99 during the rebuild | 48, 37 and 35 ms | 70, 39 and 31 ms |
| Catch-up after a restart | 1.1, 0.9 and 1.6 s | 3.1, 0.7 and 1.0 s |
| Peak memory of a node | 1.5 to 1.6 GB | 2.4 to 2.5 GB |

So a rebuild takes about twice as long where the cores are the limit: blocks are copied undecoded, but both replicas decode and hash each row. The pages pass through the block cache, whose default limit is a sixteenth of the memory.
That explains most of the peak. With 0.6 GB of tables on three cores, a node peaked at 1.8 GB, and at 1.1 GB with `--cache-bytes` of 64 MiB. Those rebuilds took 10.7 and 14.8 s, in one run each.
The comparison could bypass the cache, as merges do, which was not built.
No comparison runs without a copy. The main job was not measured for this change.

A checked load with values of up to 1 MiB went through 60 copies from kills, wipes and moves. No commit failed, no read was wrong, and `parakv verify` found nothing.

## Decisions

- **The comparison is the last phase of the row gap.** So the existing rules keep the replica from serving, from collecting garbage and from replacing a voter, also after a restart. Its progress is saved like that of the streams.
- **Any possible source can be the reference,** also during a joint configuration, or with gaps of its own once it has imported them. So a majority that could finish a copy can finish its comparison.
  Two replicas whose gaps overlap do not vouch for each other.
- **The window ends at the copy's threshold, not at the complete timestamp.** An old lock may need a leaseholder, which may need this comparison. Above the complete timestamps the copy takes what it lacks, and ignores what only it has.
- **Missing rows are added, not copied again.** A defect of the exporter may repeat itself.
- **A copy that equals any one voter may serve.** If it had to equal both, a group with a difference could never replace a dead node: the pass that removes the difference needs three voters.
- **No cluster version.** The check matters most during the rolling upgrade. A request with the highest generation, which v0.1.1 ignores, asks whether the peer decodes the additional fields. Otherwise the copy uses the pages of a pass.

Two mistakes followed the first landing. Each step took the replica's current threshold, which a reference of v0.1.1 never reached beside open transactions, so a rolling upgrade stalled.
A model that wrote none of the code found that. The threshold now stays fixed after the last stream (`TestCopyFromV011EndsBesideOpenTransactions`).

And the state in a response was taken for that of its page. It is read afterwards, so in 1 of 256 seeds a replica seemed to lack the rows of an entry that it had applied in between.

That model also found two defects that need a group with a difference:

| Defect | Fix | Test |
|---|---|---|
| A copy took every old row that only its reference had, and so spread a missed deletion to all replicas | It takes such a row only from its last reference, and never one below its own complete timestamp | `TestCopyTakesNoRowWhoseDeletionItsReferenceHasMissed` |
| Two copies waited for the operator, who could decide nothing after the loss of the third voter | `parakv verify` compares two such copies alone, and keeps the verdict | `TestOperatorDecidesBetweenTwoUncheckedCopiesWithoutTheThirdVoter` |

A row that a sender invents, with a valid key in order, keeps the copy from serving. But a pass then takes it for a fact that the others lack.
