# Backlogs that outlast their cause

At 17f167f2, one pause of 1 to 3 s could collapse a cluster until its load ended. In each case a backlog made a request cost more, so the capacity fell below a load that had been easy.
Runs with processes had three nodes and their clients on 6 cores of a shared 32-core AMD EPYC virtual machine. Its load average was 20 to 85, so their figures vary by a factor of two.

## Transactions that wait while they hold locks

A waiting transaction leaves the admission window, so that a hot key delays no other. So nothing limited the transactions that hold locks and wait.

| Option | Result |
|---|---|
| Stop admission while many started transactions wait, or hold many locks | Not built. The waiters of one hot key reach any such threshold, and unrelated requests would then get that key's rate |
| Hold back a transaction that shares a key with a waiting one of its loop | Not built. A loop sees only its share. For 10 keys of 5,000, it would admit over 100 waiters, and about 75 in the whole cluster already thrash |
| Abort every waiting transaction that blocks another | Not built. The retries would start at once again |
| Extend the old limit on open interactive transactions to batches | Not built. It refused requests for any key, exempted retries, and unrelated commits diluted its signal |
| **Limit only the transactions on keys with a recent conflict, by their own ratio of conflicts to commits** | Chosen |

A conflict marks the hash of its key for 10 to 20 s. A transaction with a marked key counts against the limit, and waits before that step if the limit is reached. Retries wait too, ahead of first
attempts. Otherwise the transactions that started before the limit would leave only at the collapsed rate of commits. A key counts once per sample, so a hot key cannot lower the limit.
A transaction that escapes because none of its keys is marked causes conflicts, which mark more keys.

The threshold came from the simulation: commits per second, and aborts in parentheses, with 1,000 keys and syncs of 10 ms.

| The limit falls below | 400 batches/s of 10 puts | 600 optimistic transactions/s on 6 keys | 800 transfers/s and 200 locking transactions/s |
|---|---|---|---|
| 17f167f2 | 177 (1,595) | 601 (598) | 744 (1,374) |
| **1 commit per conflicting key** | 233 (160) | 597 (532) | 929 (436) |
| 2 | 237 (112) | 517 (223) | 908 (179) |
| 4, the first guess | 241 (78) | 443 (117) | 853 (86) |
| 8 | 218 (55) | 406 (67) | 848 (74) |

**Cost.** After any conflict, a loop hashes the keys of its transactions for up to 20 s. While the limit holds, all marked keys share one queue. The span of a scan is never marked.

## Scans

These steps were measured in turn, with the finders' scripts. *Statements* is scans of 700 rows at 80% of their peak, and a pause of 3 s.

| Step | Result |
|---|---|
| The leaseholder renews a small fresh scan's timestamp, counts keys instead of pieces, and drops queued copies | The median on a busy account falls from 5.5 s to 26 to 87 ms. Statements stay collapsed |
| Each group has 32 slots at a coordinator, which expire after 200 ms. Reservations follow a page's expected size | Transfers no longer fail beside small scans. Nearly all statements fail: once the latency passes 200 ms, the expiry admits more than the cluster serves |
| The groups share a loop's slots. A scan loses its slot only if a later one was much faster | Statements keep a median of 2.5 s, or fail. Counters showed that up to half of the pages ended early, because their wait had used 60% of their timeout, and were read again |
| That wait does not count, and a nearly complete page does not end early | Still collapsed on contended cores. One probe per group and 100 ms was 700 scans/s, and the last rows of each page yielded to commits while its first 32 KiB did not |
| Probes back off, and a rest within a small result stays in the foreground | No statement fails, and the median is 25 ms from 5 s after the pause |

The wrong guess was twice the same: a rule that frees a slot after a fixed time is a minimum rate of admission, and that exceeds the capacity when it matters.

**Limits.** Scans of 2,000 rows take two round trips in a backlog. At 70% of their peak, the median was back 17 s after the pause. At 80% it stayed near 4 s, with up to 1.2% of failures
from 1 s after the pause, and transfers at 20 to 31 ms. Scans in transactions had no slots, and those of 700 rows at 80% also took 17 s.
[Those without locks now have slots](../bugs/transactions/scans-in-transactions-stay-collapsed.md).

**A second attempt on scans of 2,000 rows** changed nothing. It used 5 cores of a busy machine, where the peak of a closed loop varied from 860 to 1,270 scans/s between runs. After the pause of 3 s, almost no scan
completed for a further 1 to 2 s. Backlogs drained at 700 to 1,500 scans/s, with each node at about one core. A scan then took about 20% more CPU time, and about as many pieces as before.

| Guess | Result |
|---|---|
| A queue for admission makes the scans' own bulk work yield | Wrong: that signal came in only one second after the pause |
| The elections leave the leases uneven | Wrong: each node had two groups throughout |
| 128 started scans per loop are too many | Unresolved. At 780 scans/s, the median was back after 15 s and over 21 s with 12 slots, and after 11 s and over 21 s with 128. One run with 32 did not recover either |
| The second round trip, the garbage collector and the retries of refused scans add up to the 20% | Not separated. The collector had 13% of a node's profile, and 8,000 to 39,000 attempts were refused per run |

**Not built.** A leaseholder could drop expired scans, but a scan carries no deadline, and the slots already bound its queue. Serving the newest scans first would restore the median
sooner, but starves the clients of a closed loop.

**Compatibility.** A result that was read at its `NewerTimestamp` says so with `OmittedRowBytes` of 1, which no row has. An earlier coordinator ignores that and reads the keys again, so no version gates it.

**Cost.** A limited page of up to 64 KiB, instead of 32 KiB, no longer yields to commits. A loop has about 80 scans in flight to one group, and more with longer rounds.

## Gets of many keys

The load is 2,200 transfers/s and 2,200 gets/s of 250 keys among 200 accounts, on three nodes with one core each, with a pause of 3 s. Each row is one run unless it says otherwise.
Other processes took a varying part of those cores, so the constants are only roughly tuned.

| Step | After the pause |
|---|---|
| v0.2.0 with unrelated fixes | 38 to 71% succeed in most seconds, at medians of 1 to 8 s |
| A woken read resumes at its key, and a fresh read stops at the first version that it cannot return | No better. Reads take 6.2 s of CPU time in 4 s, against 2.9 s for more gets without a pause |
| The slots of scans, which a wait for a lock frees; 128 or 20 of them | Worse: often below 30% succeed. The waiting gets are the backlog |
| Slots that a get keeps while slow gets succeed | Worse. No get ends for 250 ms while the transfers' backlog drains, so all slots expire |
| 32 slots that expire after 10 s | Nothing fails, and the backlog drains |
| **32 slots that a get also keeps while the nodes are saturated** | Nothing fails for 19 s, and the backlog is gone after 14 s. Then 293 gets are refused |
| 128 such slots | The backlog does not drain, and 5,192 gets are refused |
| 12 such slots, 2 runs | The backlog does not drain, and 12,722 and 23,573 gets are refused |

The final build has 32 slots, fewer further ones for a long round, and four times as many outside a backlog. The machine's load average was 50 to 80 on 32 cores. Success is the share of the offered calls in each second.

| Calls/s | Build | Lowest success after the pause | Failures of the two commonest kinds | End of the run |
|--:|---|---|---|---|
| 3,600 | Before | 13%; 38% | 14,795; 7,478 | Both collapsed 18 s after the pause |
| 3,600 | Final | 77%; 95% | 3,765; 0 | A median of 0.6 s; recovered after 7 s |
| 4,400 | Before, one run | 38% | 4,595 within 14 s | Collapsed |
| 4,400 | Final | 71%; 83% | 7,167; 5,679 within 24 s | Medians of 237 and 13 ms |

All but 31 of the final build's counted failures were refusals of large gets by their queue.

**What remains.** With the queue full, the cluster serves only a little more than this load, so the backlog drains slowly and its oldest gets are refused. The search for an older version in the write buffer took 8 to 15% of the CPU time, and is the next cost to remove.

The first wrong guess was that the cost could be made constant. A second round reads below newer versions, which takes a search of the write buffer instead of a hash lookup. The second repeated that of the scans: a slot that expires is a minimum rate of admission.

**Correctness.** The queue only delays the start of a read, which has no timestamp until then. The position of a woken read only selects the lock to wait for: the read still responds only after one search of all its keys has found none,
so a lock that returns from a handover cannot be missed. A fresh read pins a timestamp if any newest version is above a limit, so stopping at the first such version makes the same decision. The pinned timestamp is the same maximum over all keys,
from lookups within one evaluation. No message changes.

**Cost.** In a backlog, a loop has about 40 full gets in flight, and 130 with rounds of 50 ms. Otherwise it has four times as many. While the cluster is saturated, large gets of a stalled key keep their slots for 2 s, and delay other large gets of that group.
At first they [delayed those of all groups](../bugs/transactions/slow-groups-delay-large-gets-of-healthy-groups.md), also without saturation.
Both rules were later replaced by [slots that expire after a multiple of the standing delay](../bugs/transactions/slow-transfers-make-healthy-gets-fail.md), which also drain the backlog sooner.

**The same mistake elsewhere,** from reading the code. None of these was measured or changed.

| Request | At each wake-up |
|---|---|
| A get in a transaction | Resumes at its key too, but has no queue at the coordinator, because it may hold locks |
| A Prepare, or a get for update | Searches from its first key to the first blocked one. From the second blocked key it claims all, so later transactions add no waits |
| A validation, a clock read, or a scan's awaited piece | Searches its spans again. It waits only for locks up to a fixed bound, but a backlog has more of those |

## The check for the class

`TestLoadRecoversAfterAFault` runs four loads with a pause, a zone's kill, slow disks and a threefold burst. All 16 cases pass, the slowest after 9.3 s. At 17f167f2, three cases of puts fail.
The simulation counts no CPU time, so it shows no collapse of scans or of transfers beside locking transactions. Their tests count rows, calls and aborts instead.

## Correctness and the main job

The seeds of the simulation reach neither queue. A build with thresholds of one conflict, one slot and no renewal age passed 200 seeds, in which 2,679 transactions and 10,600 scans waited.
The unchanged build passed 300 others.

Three alternating runs of `parakv bench --local --nodes 3 --share-cores --rate 0 --duration 8s --warmup 2s` on those 6 cores cannot resolve a cost below their noise. The new build also has other fixes.

| Commit | Transfers/s | µs of CPU per transfer |
|---|---|---|
| 17f167f2 | 21,730; 25,756; 17,231 | 151, 148, 162 |
| With the fixes | 25,869; 17,964; 15,809 | 141, 175, 175 |
