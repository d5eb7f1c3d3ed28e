# Audit

A model that wrote none of the system listed its promises, recorded clients under faults with its own driver, and
checked the record with its own checker. Neither uses `internal/history` or `internal/workload`, and neither is in this
repository.

## Promises and checks

Every transaction also adds 1 to a key of its own. A final scan therefore shows whether, when and how often it was
applied, whatever `GetOutcome` says. The checker replays the applied transactions in timestamp order into a versioned map.

| Promise | Check |
|---|---|
| Durability | Each acknowledged commit is present at its reported timestamp. The final scan equals the replay |
| Fresh reads | A read or a failed condition includes every commit on its keys that was acknowledged before it began |
| Serializability | Timestamps are unique. Conditions, bounds, reads and scanned spans hold just below the commit timestamp |
| Atomic visibility | Each get, paged scan, snapshot and aborted attempt equals the replay at one timestamp |
| Failed conditions | The replay fails at the same operation, for the same cause and with the same value, so a duplicate is never reported as insufficient funds |
| One outcome | No definite failure was applied, nothing was applied twice, and no lock remains |
| Resolvable ambiguity | None without a fault or a cancellation. `GetOutcome`, also when it races with the commit, agrees with the final scan |
| Availability | During a minority fault no batch or get of the Go client fails, and commits continue before the repair |

The documents also promise limits that are named in their errors, definite gRPC codes, exit codes, and messages without
values. Those were tried at and just past each limit.

## Method

Two clusters of 256 ranges ran at once on 12 cores: 6 nodes with 12 groups, and 3 nodes with a group per range. Each had
2 shards per node, a 1 MiB write buffer, and 1 ms of zone delay plus up to 1 ms of jitter. Each fault lasted 3 s: kill,
pause, partition and wipe of a node and of a zone, a one-way partition, SIGTERM, pause and kill of two zones, and a kill of
all nodes.

The clients were the Go client on both streams and with both commit protocols, unary gRPC, and the command line. They sent
transfers on nearly empty accounts, adds just below the 64-bit maximum, concurrent duplicates, batches of 500 writes,
cancelled commits, interactive transactions, scans and snapshots.

Each run corrupts one record per promise, and fails unless that promise's check reports it.

## Results

| Commit | Calls | Acknowledged commits | Violations |
|---|---|---|---|
| 2b5a412 | 137,649 | 41,955 | 0 |
| 30faea5 | not kept | 52,204 | 0 |
| 98bf7db | 317,447 | 218,176 | 0 |

The load rose between the runs. In the last, 1,379 commits were ambiguous, nearly all by cancellation, and each resolved correctly.

The slowest transfer during a minority fault took 0.39 to 0.72 s. Commit 2b5a412 had lost the code that ends an isolated
node's streams, and there a partition cost up to 3.2 s; 30faea5 restored it.

The tests of the server, the client, the transport, the poller and `internal/endtoend` pass with `-race`.

## Findings

### Transactions that scan and then write in the span livelocked (fixed)

No check failed, but the record had hundreds of interactive transactions that timed out, also without a fault. In
isolation, each worker scanned a span of 8 ranges and wrote one key in it, for 2 s with a 5 s timeout, on 3 nodes:

| Commits / timeouts, one run each | 4 workers | 16 workers | 32 workers |
|---|---|---|---|
| Before | 62 / 0 | 16 / 5 | 2 / 31 |
| A waiting span lock holds back younger writers | 61 / 0 | 21 / 0 | 6 / 27 |
| A waiting span request wounds every younger holder | 63 / 0 | 21 / 0 | 6 / 28 |
| Any waiting request wounds every younger holder | 31 / 0 | 21 / 0 | 9 / 25 |
| A waiting writer holds back younger span locks (chosen) | 73 / 0 | 56 / 0 | 70 / 0 |

The first guess was that the oldest transaction's validation starved. It was its write: span locks ignored waiting
writers, so the retries of wounded transactions took new ones faster than the writer removed them.

A second model reviewed the fix. It only delays a Prepare, so it cannot change an answer. Its waits go from a younger
transaction to an older one and are reported to the coordinator, so wound-wait still breaks every cycle. It had two defects,
both fixed:

- A writer that was refused without a lock woke nobody. The span locks behind it waited up to 20 ms for the sweep, and
  referred to a recycled participant meanwhile. Only `isBehindStuckLock` read that reference, so no answer was affected.
- Each waiting write was compared with each span, up to 10,000 by 10,000 per evaluation. It is a binary search now.

`isBehindStuckLock` takes the age of the blocker's participant for that of its lock, so a blocker that itself waited
for 500 ms counts as stuck at once. That costs only fairness and is unchanged.

### The remaining timeouts are saturation of one span

Under the audit's mixed load and before any majority loss, 355 interactive transactions still failed at their 5 s timeout,
against 3417 that committed. The availability check does not count them. The histories of that run show the cause:

| | Group per range | 12 groups |
|---|---|---|
| Get, then write: commits / timeouts | 1,356 / 0 | 1,535 / 0 |
| Scan the span, then write in it: commits / timeouts | 211 / 209 | 315 / 146 |
| Median latency of those commits; an attempt must end by 4 s | 3.6 s | 3.5 s |
| Median transactions in progress on the span | 21 | 25 |
| Median time between two commits on the span | 195 ms | 143 ms |
| Commits by the oldest or second oldest transaction in progress | 85% | 82% |
| Most commits by younger transactions during one that timed out | 3 | 6 |

Every commit on the span invalidates all other attempts, so the span is one serial queue. The closed-loop workers
accumulated in it until its length times its service time, 4.1 s and 3.6 s, reached the deadline. Service was nearly in
order of age, so this is not starvation. The service time is five to seven times that of the isolated run above. How much
of that comes from the saturated cores, the faults and wounding one holder at a time was not measured.

### A plain read can starve behind a stream of writes (open)

This was the first guess for those timeouts, and wrong, but it exists. A simulated transaction read and then put a key that
got 2,000 adds/s for 1 s, and kept its priority across retries. With `Get` it lost 35 attempts and committed only after the
adds had ended. With `GetForUpdate` it committed at once, in 14 ms. Priority orders lock waits, and `Get` takes no lock.

A retry could read the key of its last conflict for update. That would stop a hot account for the rest of the client's
function, without the caller asking for it, and its cost is not measured. The client's documentation names `GetForUpdate`
as the remedy instead.

### One frame could stop an event loop (fixed for requests, open for their contents)

A direct-stream frame of 32 MiB with 16 million empty requests was within the limits. It took a node to 2.7 GiB, and another
client's read timed out after 10 s. The loop decodes and submits a whole frame before it checks the stream's limits, and the
control loop's heartbeats keep the leases in place. Both streams now count a frame's top-level fields first, and end past 4,096.

Two related paths remain. They were found by reading and are not measured:

- One request with millions of empty operations or keys is decoded before `max_write_count` or `max_read_key_count` refuses it.
- The direct stream checks its limits after each read of the socket, not after each frame. The read that completes a large
  frame can bring megabytes of small ones.

### Changes to existing tests

| Change | Verdict |
|---|---|
| The checkpoint round trip compared re-encoded bytes | Weaker: it cannot see a field that `Code` omits, such as the vote. The fields are compared again |
| `FuzzDecodeCommand` replaced `FuzzDecodeEntry` | Weaker: no round trip and no `ErrMalformed`. Both are back |
| The racing recoveries' test waits for the fence after the answer | Weaker: the outcome was read only before the fence. It is now read after it too |
| The transport's timer test was deleted with its timer | `internal/poller` now tests the alarm |
| The entry round trip, the replay fuzzer, the other transport tests | Equivalent |
| 30faea5: the recovery cost test expects 2 pushes instead of 1 | As strict: the count is exact and the same for 50 and 500 readers, and the 1 s stall bound now includes a longer wait for the first push. No case has zero readers |
| 4f2243c: the admission cases follow the median instead of the minimum | Weaker: the old cases fixed the threshold exactly, and the new ones allowed 10% to 50% of fast commits. A case with 199 fast and 200 slow commits fixes it again |
| 4f2243c: the client's retry test sets `MaxConcurrentCalls` | Equivalent: its `DB` gets no defaults, and the assertions are unchanged |
| 4f2243c: the overload scenario limits the generator's processors, and nodes run at niceness 5 | The same pass conditions, but not shown to be the same load; see below |

The overload scenario still offers three times the measured peak and requires that at most 95% of it commits. However, the
peak is now measured with at most 8 generator processors, which could lower it and raise `overload_fraction_of_peak`. The
client's `MaxConcurrentCalls` can also satisfy the 95% condition by itself, and nothing requires `overload_shed_count` to be
positive. This verdict comes from reading the code; the scenario was not run for it.

### Minor

- A page token was accepted with the opposite direction, and then returned the rows on its other side. It is refused now.
- Two adds to one key whose deltas sum past 64 bits are an invalid argument, even if each result would fit. That is now a
  documented limit.

Reading the poller, the delegation of answers, the hash table, the recycled objects and the write buffer found no other defect.

The audit was repeated at 35fb354 in both layouts, and all eight checks passed.

## Open findings

None loses data or gives a wrong answer.

- The operations and keys of one request, and the frames of one socket read, are decoded before a limit applies.
- A transaction that reads a constantly changing key with `Get` can lose every attempt.
- The overload scenario does not require that a node shed a request.

## Not covered

Power loss, disk rollback and clock faults; more than 6 nodes; overload; the 1 s bound on recovering 3,000 transactions;
retention periods; the raw `Transact` stream; systems other than Linux.

## Review of handover, collection and the commit path

A model that wrote none of the code read the changes after fc57df8, looking for faults where two features meet. Each
suspicion was then forced with a script in `internal/simulation/hazards`. The random simulation also ran with a temporary
bias: four times as many layout changes, retention below 1.5 s, a second power loss right after 40% of the restarts, and an
assertion that each add's base equals the stored value.

| Fault | Found by | Fix | Test |
|---|---|---|---|
| A late abort met a COMMITTED record that had moved to the transaction's locks. The next add got a wrong base, and a committed debit was lost | Reading | 21ccd36 | `TestLateAbortOfAnAdoptedCommittedRecordLosesNoAdd` |
| A restart replayed a source's writes over a range that had been cleared and imported again without its history. A deleted key returned | The assertion, which failed in a replay on cleared rows | af3bc41 | `TestRestartDoesNotReplayTheWritesOfARangeThatLeftAndReturned` |
| The same through a replaced replica, which never sees the Freeze | Reading the first fix | An unlisted replica without a leader writes a checkpoint | Its second case |
| After a handover, two power losses in a row made all three replicas set their intact disks aside | A biased seed | 96493c6 | `TestTwoPowerLossesAfterAHandoverAreNotMistakenForARollback` |
| An import of over 5 s ended its snapshot stream every time, so the replica never caught up | Reading | fd6837e | `TestSnapshotOutlastsAnImportThatExceedsTheChunkTimeout` |
| A panic in the replay left an iterator open, and `Store.Close` then panicked. Damaged data would crash each start instead of being replaced | The assertion's own panic | a625ee4 | None; checked only with that seed |

Three of these come from applying entries inside `node.Open`, or from treating a replay as harmless. Reading found no fault in
the fence of duplicates, the early release of aborted locks, the reused calls, paced proposals, the recycled store memory,
preloads, the delay line or the bulk commands.

### Fixed without a reproduction

Both come from reading.

- A snapshot of a frozen source listed the frozen keys up to the source's own threshold. It could delete a key that the target
  had written since, after a freeze longer than the history retention. It now lists them up to the threshold of the Freeze.
  Only that threshold has a test.
- A handover needs the confirmations of the source's voters only. A learner that stalled just before the Freeze could later
  apply its entries to cleared rows. A group now freezes only while it has no member besides its voters. No test forces that.

Seed 21768 found a step that was answered two seconds late, because it arrived while a failed condition was being confirmed
with an earlier step's deadline. The confirmation now ends at any step's deadline.

The checkpoint at a Freeze lengthens the freeze by the encoding of the group's receipts. That was not measured.

### Changes to existing tests

| Change | Verdict |
|---|---|
| ec99d4c: `FuzzImport` checked only that each key was present | Weaker. It compares the exact rows again |
| ec99d4c: the history checker accepts timestamp 0 for a deleted key | Weaker, only in runs that permit expiry: it does not require the deletion to be below the horizon. Existence and values stay exact |
| ec99d4c: the replicas' digest skips what the highest horizon hides | Necessary, and equal with the default retention. Orphaned rows and spans are checked in addition |
| ec99d4c: the store's model keeps outcomes when spans are cleared | Follows the product. Its reimport no longer proves that outcomes are exported; the digest does |
| d916f38: a decommissioned node's exit excuses a failed request | Only with that new fault, but for the clients of every node |
| 3f5b6b2, 9d5acb9: the delegation model has joint configurations | As strict with large bounds. The default run has one membership case instead of five, and none that leaves the joint configuration |
| d15b08e: the chaos scenarios pause balancing | The same layout as before. Only the rebalance scenario runs with the default setting |
| 940b741: two sides of a joint configuration replace the four voters | As strict |
| f3c6041: the zone delay is tested by arrival instead of by the sender's queue | As strict: the frame held for an hour would arrive first. The frame limit moves by the 16 bytes of timing, and the full queue's assertions are unchanged |
| 62187d3: transfers also reuse another client's idempotency key | Stricter: concurrent duplicates. 72% of transfers have a new key instead of 85% |
| 158979a: the repair limit expects 36 instead of 28 | Exact, and follows the changed policy |
| 7b1fc22: the bulk writer's test waits for a delayed write instead of a warning | As strict |
| The other changes | Equivalent or stricter |

### Race detector

The tests of `mvcc`, `transport`, `affinity`, `bulk`, `backup`, `server`, `poller`, `tlsconn`, `client` and `endtoend` ran under
`-race` and reported no data race. The machine had a load average of 50 to 140 on 32 cores, and three tests failed: a
transaction of the maximum size was aborted, a late-query transfer stayed ambiguous, and the rebalance scenario reached its
3-minute timeout. Each passed once without `-race`. The causes were not traced.

The rebalance scenario then ran five more times under `-race`, at a load average of 90 to 140. One run had no violation. In
three, thousands or hundreds of requests timed out at 100 requests/s, for up to about 100 s, and one reached the test's timeout.
The one failed run whose history report was kept had 557 ambiguous results without lost contact, and no other kind of
violation. Another had one violation beside its timeouts, whose text was not kept. Two runs counted 5,032 and 14,856 writes
that were evaluated after their deadline, and 62,303 and 92,885 re-sent requests. That suggests an overload that re-sends and
recoveries sustain once the nodes lack CPU, but it was not traced. After a stage's timeout the scenario also reported a false
"did not converge", because it still expected the range count from before its splits. It now lets the layout settle and
reads the count again.

The biased simulation passed 1,500 seeds at 96493c6 and 1,200 others at a7ddd34.

## Second audit: placement, retention, backups and TLS

Another model that wrote none of the system extended the driver and the checker to the features that came later. The
sections above describe the first audit. This one covers its gaps in disk rollback, cluster size and retention periods.

### Further promises and checks

The eight checks above run in every scenario, with these:

| Promise | Check |
|---|---|
| Idempotent transfers | One transfer is sent through three nodes and the Go client at once. At most one copy is applied |
| Retention | A read at any age is exact or `HISTORY_EXPIRED`, and an outcome is true or expired. Neither expires early. A deletion loses its timestamp only past the retention. Transactions that pause beyond it stay serializable |
| Equal replicas | The final scan is the same without each zone in turn |
| Backup and export | The restored backup and the export each equal the replay at one timestamp, which includes every commit acknowledged before the command |
| Restore and import | Both finish exactly after being killed. An incomplete backup, the source cluster and a foreign transaction ID are refused. A half-restored cluster stays closed across a restart |
| Procedures | No batch or get of the Go client fails in a rolling restart. Of three concurrent drains in three zones one succeeds, and of three decommissions in a zone of three, two. A removed node deletes its store. Every node of a grown cluster leases ranges |
| Full disk | Puts fail definitely, reads and deletes work, and writes resume once there is space or the node is down |
| TLS | Each refusal has its documented message and writes nothing. A CA rotation fails no batch or get, and ends the old CA's open connection |
| No crash | No node panics or sets intact data aside |

### Scenarios

Six clusters ran at once on 24 cores, under the first audit's mixed load. Other work kept the machine's load average
between 55 and 145, so the latencies are no benchmark.

| Scenario | Cluster | Faults |
|---|---|---|
| Shared groups; a group per range | 6 nodes; 3 nodes | Those of the first audit, and a start from an old copy of a disk |
| Growth | One range on 3 nodes, to about 300 on 9; TLS | Kill, pause, partition, wipe and a kill of all nodes; a CA rotation; concurrent decommissions |
| Handover | 3 nodes, splits at hot keys, 3 and 14 groups in turn; 3 s of history | Pauses of up to 600 ms at freezes, then 12 longer faults; concurrent drains |
| Decommission | 9 nodes down to 4; 4 s of history | A rolling restart; a kill, pause, wipe or partition in each of four decommissions; the removal of a dead node |
| Backup | 6 nodes with changing groups; TLS; 3 s of history | Faults during import, backup, export and restore; a nearly and a completely full disk |

The driver polls the nodes' event counters and signals a node as soon as one counts a freeze, a snapshot or a membership
change. If none does within a few seconds, the fault comes anyway. A scenario fails unless its counters show the paths that
it is meant to reach, such as a cancelled handover, a split Prepare or a collected version.

### The checks can fail

Each run still corrupts one record or observation per check. Four builds with injected bugs also ran:

| Injected bug | Checks that failed |
|---|---|
| A handover drops the parcel's locks | Durability, fresh reads, serializability, atomic visibility, failed conditions, ambiguity, availability, idempotent transfers, equal replicas, no crash |
| An expired outcome is reported as aborted | Ambiguity, 4,381 times |
| History holds end at once, and a full disk refuses nothing | Backup and export, restore, full disk |
| A reader may commit | TLS, durability |

### Results

No run of an unmodified build lost a write or gave a wrong answer. The last, at bbecd3c, passed every check in 185 s:

| Calls | Acknowledged commits | Ambiguous, mostly by cancellation | Handovers accepted / cancelled | Versions collected |
|---|---|---|---|---|
| 753,019 | 466,778 | 5,060 | 351 / 35 | 1,486,374 |

The growth, handover and backup scenarios also passed with the race detector at b6b1142, and no node reported a race.

| Finding | State |
|---|---|
| With a 1 MiB write buffer, the disk reserve was 6.7 MB. The node exited when it pre-wrote a log segment of 16 MiB, instead of serving reads. Nothing was lost, and the default reserve is at least 512 MiB | The reserve now includes two log segments. The full-disk steps pass with the 1 MiB buffer again |
| Cluster time led wall time by up to 3.5 s after many restarts, where the documentation said 750 ms. The steps add up, and each shortens a retention by as much | The documentation is corrected |
| Transfers took up to 2.7 s while a restarted node caught up. In two runs that coincided with a logged wait of 1.3 to 1.5 s for the flush of its 1 MiB buffer | Open; not measured with default buffers or on a quiet machine |
| A decommission that raced with a partition was refused as "the last active node" of a zone with three. The check treats a node without a report as absent | Open; the refusal is safe, but the message names the wrong cause |
| `cluster restart` reports an error for a node that was decommissioned while it was down | Documented |

### Errors of the audit itself

- The first retention check used wall time, and reported 300 early expiries and mismatches. It now adds the lead of
  cluster time that the surrounding commits show, and 100 ms.
- A new group count every second produced 7 freezes in 160 s, because the planner added and removed empty groups. One change
  per fault produced 107.
- A decommission timed out at a copy rate of 2 MB/s, because one range had 200 MiB of versions. It ends in under 30 s at the
  default rate.
- Transfers seemed to stall for 3.4 s after the wipe of a zone. They had begun just before the next fault, which paused two
  zones. The availability check now leaves out a call that meets the loss of a majority within its first second.
- The disk was once checked before the filler file was complete, and a partition once preceded the decommission that it
  was meant to interrupt. The driver now waits for both.

Another model reviewed these changes; see [Review of the changed tests](#review-of-the-changed-tests).

### Still not covered

Power loss and clock faults; more than 9 nodes; overload; the 1 s bound on recovering 3,000 transactions; repair after the
repair delay; certificate expiry; `restore --abandon` and `import --overwrite`; the raw `Transact` stream.

## Review of the changed tests

A model that wrote none of these changes judged them, and restored what it could. No second model has reviewed the restored checks.

### Tests in this repository

| Change | Verdict and state | Evidence |
|---|---|---|
| ec99d4c: timestamp 0 for any deleted key | Restored. The deletion must be older than the highest clock of any node at the end of the read, less the retention | A collector that keeps a quarter of the retention fails 8 of 64 seeds |
| d916f38: a decommission excuses all clients | Restored. It excuses only an ambiguous result of a call to that node, and no latency | The seeds below |
| 3f5b6b2, 9d5acb9: one membership case by default | Restored. All six run by default. The former large case with three terms and a membership change has no successor | The package takes 29 s on 16 shared cores |
| ec99d4c: the reimport ignores outcomes | Restored. The chunks also go to an empty store, which must have exactly the expected outcomes | An exporter without outcomes passed the old test and fails the new one |
| 628d018: `BenchmarkScale` at 200 transfers/s and 20,000 accounts instead of 1,000 and 100,000 | Weaker. Restored for 60 nodes, but not for 150 | See below |
| 628d018: `BenchmarkKeyLayouts` may shed requests | Weaker, and unchanged. Shedding is correct in a closed loop, but the test now also ignores timeouts, ambiguous results and failed reads. The report does not count failures by cause | Reading only. The violation check and the 80% bound remain |
| c9d4b7a: a host with a restored, decommissioned disk rejoins | It hides no product bug, but was too wide: a host rejoined after any disk damage, which the server never does. It now rejoins only if its disk displaced another node | See below |

With the restored checks, seeds 1 to 600 and 11,001 to 13,000 passed.

At the former load, 60 nodes passed twice, with a p99 of 42 and 221 ms. In one run with 150 nodes on 16 shared cores, the
creation of 100,000 accounts failed: one transaction missed its deadline 11 times in 2 minutes, at a load average of 310. So the
lighter load replaces one that fails on this hardware. Whether the cause is only the lack of CPU, or an overload that retries
sustain, was not traced. On the quiet machine, 150 nodes then passed the former load twice, so the benchmark has it again.

Seed 12026 at 083598c fails because a voter of the system group is gone and the 5-minute repair delay has not passed. The
decommissioned node's exit and that delay are both intended. The seed passes there with the narrower rule. It no longer
reaches this case at later commits.

### The audit's driver and checker

These verdicts come from the final source and the list above, because the earlier versions were not kept.

| Change | Verdict |
|---|---|
| Retention in cluster time, plus 100 ms | Correct for the corrected documentation, and weaker than wall time. The lead comes from the product's own timestamps, up to 3 s later, and has no bound, so a clock that runs ahead would pass. Unchanged; the simulation checks deletions without a margin |
| Full-disk steps with a 16 MiB buffer | Weaker: it avoided a product bug. With the reserve fixed, the steps use 1 MiB again, and leave 35 MiB free |
| Wait for the disk fill | As strict: the earlier check ran before its precondition held |
| Wait for a decommission | As strict for an accepted decommission, but the wait could time out silently or outlast it. The run now fails unless it is accepted and still in progress at the fault. A fault that races with the request is no longer covered |
| Default copy rate restored | As strict for the faults, which all precede it. 200 MiB at 2 MB/s cannot meet the 50 s timeout. The convergence check also gets the higher rate |
| Restart error of a decommissioned node ignored | Weaker: that message excused any cluster command, for any node. It now excuses only a restart, and every node without a requested decommission must be running |
| 6 of 12 faults must follow a freeze | A lower bound on coverage: all 12 faults are applied and checked in any case. It does not require each kind to follow a freeze. In the last run 9 did, and the one-way partition did not. Unchanged |
| Availability skips a call that meets a majority loss in its first second | As strict as the promise, which covers minority faults only. A call that had already waited for a second still counts, and so do all other checks of a skipped call |

The decommission, growth and backup scenarios each passed once with these changes.

## Checks of the final code

At bdcec18, the last change to the product's code: the black-box audit passed its 6 scenarios and 18 checks, and simulation seeds
1 to 10,008 passed. A few commits earlier, with the same node and client code, every `chaos` scenario passed on 9 nodes:
ten scenarios once in each layout, and `rebalance` six times.

## Review of the tests changed from 9d3c639 to 787578d

A model that wrote none of these changes read each diff up to the renaming commits, which it did not review.

| Change | Verdict |
|---|---|
| `deliberateStops` in the frame fuzzer | As strict as intended. The old pattern named a message that the coordinator no longer had at 9d3c639. The new one matches only that same panic |
| `TestRecoveryCostIsTheSameFor50And500Readers` waits for two pushes | As strict. The counts are still exact, and the longer wait counts toward the same 1 s limit |
| `permanent_death`: an operator abandons a dead node after 10 s | As strict for answers and convergence. Weaker for availability, as the rule for restarts requires. It excuses any wait for a dead node, also a needless one; two scripts in `restart_test.go` cover those |
| `retired_node_return`: the returning node may keep its data | Follows the product. It no longer requires a quarantine, and does not forbid a premature one. `displacement_test.go` checks both |
| `placement/admission_test.go` | Follows the product and checks every node. The retired store's request now fails for its address too, so that assertion no longer tested retirement. Restored: it uses the registered address |
| The corrupt store of `TestDamagedDataIsQuarantinedAndReplaced` also loses its parity | As strict: more damage and the same assertions |
| `verify_test.go`: a block with 23 instead of 60 times the row limit | As strict in its error and its allocation limit. Rows now have a timestamp, so fewer fit a block. Three cases are new |
| `TestStalledConnectionDelaysNoOtherAndIsEnded` | Equal: it sends 64 MiB into a queue of 80 MiB, as before |
| A repeated batch, and the timestamps of restored fixtures | Stricter |
| The other changes | New arguments or new cases |

The reviewer then changed these tests itself, and no other model has checked them.

| Change | Reason |
|---|---|
| The operator also acts in the `disk_wipe` and `retired_node_return` rounds. `TestReplicasStopWaitingForANodeWhoseDataIsLost` corrupts the log instead of wiping the disk | Weaker for availability: an empty disk no longer ends the wait. A new script requires that wait |
| `raftlog/damage_test.go` uses a really recycled segment | It now also requires damaged bytes there, and zeros, to be reported |
| The test of an unknown log version expects 3, and `injectFrame` uses the sender's run | The formats changed |

It also read the other authors' test changes from 787578d to b167c5f, except benchmarks.

| Change | Verdict |
|---|---|
| `TestCongestedClientSendsNoCommit` needs ten times the calls and a begun episode. The estimator's table tests `predictsExcess` | Follows a more tolerant policy. New tests bound the latency under overload |
| The handover script takes the first result of a batch | As strict with its one transaction. A missed timestamp would fail the equality |
| The other changes | New types and arguments |
