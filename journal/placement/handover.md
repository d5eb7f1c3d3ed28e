# Splitting ranges and handing them over

## The problem

Ranges and groups were fixed at `init`. A ledger that grows, and whose hot spots move, needs ranges that split and pass
between groups under load. Three properties of the existing code made that hard:

- A STAGING record is immutable and names each Prepare by one key, which assumes that a Prepare stays in one group.
- All replicas of a node write to one store, and applying an add reads that store. Two logs then write one key, in no
  common order, possibly on different event loops.
- Receipts are kept until a transaction's deadline, 10 s by default. At about 18,000 transactions per second and group,
  that is an estimated 3 MB per group.

The starting design had a split as a command in the group's log, a range generation in every request, and all evidence,
receipts included, moving with the range. The handover's outline survived. Those three details did not.

## Options

Only the chosen design was built. The others were rejected by reasoning, so they have no measurements.

| Question | Rejected | Chosen |
|---|---|---|
| Where is a split recorded? | In the group's log: a second authority that must agree with the directory | Only in the directory. A group knows its keys as merged spans and does not care about boundaries |
| What happens to locks? | Drain them first. That looked simpler, but a lock holder can wait for a transaction that waits to enter the range, an open or undecidable transaction blocks the handover, and a hot account stalls for a whole commit and resolution | They move in a parcel. A handover waits for no transaction, so it cannot deadlock |
| When does evidence leave the source? | At the end, holding every command of the affected transactions meanwhile. It needs to know those transactions while their commands are still unapplied | When the Freeze is applied. Cancelling adopts the own parcel, with the same code as the target |
| Who decides? | The system group. A range would stay frozen while that has no majority | The target's log. Nodes amend their routes from the source's answer |
| How does a target replica get the rows? | It stalls at Adopt until the local source catches up. That fails if the source skips the Freeze by a snapshot or leaves the node | Every node confirms the Freeze before the offer |
| What makes a confirmation durable? | A flush of the store: hundreds of milliseconds within the freeze | One log record with the commit index. A restart replays the sources first, in handover order |
| What about a Prepare that now spans two groups? | Abort it, which fails transfers. List every key in the record, which costs every commit | Send the part with the listed key last. Only rerouted Prepares pay a round trip |
| How does recovery find locks after a split? | Spans in the record | The record names a directory version, and each boundary the version that made it. Ranges never merge, so the old range can be reconstructed |
| Which receipts move? | All: megabytes through the shared log within the freeze | Only those that recovery made |
| How is a request checked? | A generation in every envelope, which would bounce all of a group's traffic after each handover | By its keys. A group that never lost a key skips the check |

Leaving receipts behind is the subtle part. A coordinator sends nothing after its own decision, so only two things can
land late. One is a delayed delivery to a group that lost the key and regained it, which a generation in the Prepare
refuses. The other is a rerouted Prepare of a transaction that ended without the coordinator's knowledge: recovery's
fences move for that, and a source checks its receipts before it reroutes, for the one-entry commit. `spec/reroute` shows
that each of the three rules is necessary.

## What the tests found

The first 200 seeds with random layout changes found no wrong answer. Later ones found these:

| Finding | Cause | Fix |
|---|---|---|
| 31 of 200 seeds left rows on nodes without their range | Clearing by a leaving replica's spans misses keys that were spared for another replica, which then also left. I had expected this to be rare | A background sweep after each directory or replica change, limited to 1% of a core |
| Followers of an idle group never applied its last entry | A leader could go idle between a request and its proposal. Directory changes had hidden it | Proposing keeps the leader ticking |
| A new group never elected a leader | Repair replaced two founders before they had created their replicas | Repair removes such a group. Letting an unlisted founder start was rejected: two that were destroyed could form a second majority |
| A group had no leader for ever, in 2 of 3,000 seeds | An outgoing voter won an election, committed its own removal and stepped down, but its node kept its followers' promises alive | Followers ask that node while a removal is possible |
| A range stayed frozen for 1.2 s after the target's leader died | The cancellation was relayed to the dead leader. The relay then won the election, so the router took the call for delivered | A relayed call is re-sent once its relay leads |
| **A node lost acknowledged entries on an intact disk**, in seed 710041 | Its disk stalled while its initial replica waited for a flush. Placement replaced that replica and then listed the node again. After the stall the old replica displaced the new one, and its removal deleted their common checkpoint. It needs a stall across two moves of one new group, which no earlier seed had | No replica is created while an initial one waits, and a second replica of a group stops the node |
| **A replica lacked committed rows** | Only the store was rolled back, to before a group existed. That group's log records were ignored, and its rows had passed to another group | A restart refuses a store that lacks a replica of its log |

Reasoning before the first run found one more: a lock that arrives after its record is final breaks the lock table's
prediction of a Decide's effect. No command that releases locks now follows an unapplied handover command, and a Decide
predicts nothing for adopted locks.

Three more faults of the first version were fixed after it had passed thousands of seeds:

| Fault | Wrong assumption | Fix |
|---|---|---|
| **A committed add was lost** after a late abort | Only moved locks can meet a final record. A moved record can meet locks too | A Decide predicts nothing for any adopted evidence |
| **A replay restored deleted keys and overwrote sums** after a range had left and returned | Replaying a source's old writes is harmless, which garbage collection made false | A source replica writes a checkpoint when it applies the Freeze. That encodes its receipts within the freeze; the cost is not measured |
| **An intact disk was set aside** after two power losses in a row | The replay of a Freeze may append to the log before the node reads the log's end | The end is read first |

Random seeds are weak at these races. I removed twelve rules from the code one at a time and ran 200 seeds each:

| Removed rule | Failing seeds | Detected by a script |
|---|---|---|
| Wait for every confirmation | 5 | yes |
| Copy fences | 2 | yes |
| Check receipts before rerouting | 1 | yes |
| Check the generation of a resolution or snapshot | 1 | yes |
| Replay sources first; full snapshot after a missed gain; refuse after a return; send the listed part last; reconstruct the old range | 0 | yes |
| No prediction for adopted locks; no confirmation of a resolution while frozen; match replays by key | 0 | only by three scripts written after this experiment |

The first version of `spec/reroute` could not show that checking receipts before rerouting is necessary. That rule matters
only for the one-entry commit, which the model then gained.

## Costs

[The benchmarks](../performance/benchmarks-up-to-v0.1.0.md#handover) have the figures. A commit that arrives as a freeze starts takes 6.5
round trips instead of 1. Two could be saved, and neither was tried: the source could reroute as soon as it hears the
decision, before its Unfreeze commits, and placement could give both groups the same leaseholder.

The commit path gains a comparison per request, a few bytes per Prepare and Resolve, and after a group's first loss one
route lookup per key. Alternating runs of `bench --local --rate 3000 --duration 15s --accounts 200000` around commit
826f60f took 2,108, 1,150 and 1,345 µs of node CPU per transfer before, and 2,086, 1,142 and 1,525 after. The machine was
saturated by other load, so these exclude only a large cost. No group had lost a key in them.

A directory change used to send and store the whole directory, 1 MB at 100,000 ranges. A split now takes 87 bytes, plus
the pending handovers. Applying it still copies the range list and rebuilds the indexes, 4.5 ms at that size, so changes
are batched and paced. A persistent tree would avoid the copy but slow every lookup on the commit path.
