# Expiry rules and span deletion

**Problem.** A ledger at 50,000 transfers/s creates 4.3 billion idempotency keys a day. An application that expired them needed an index and a sweeper, for 32% more CPU.

## What a deletion is

Rejected by reasoning, and not built:

| Option | Why not |
|---|---|
| A deadline in each row, hidden at reads and dropped by merges | It costs no write, but a row would vanish without a commit. Validation, `PutIfAbsent`, snapshots, the feed, backups and the comparison of replicas would each need a rule, and existing rows have no deadline |
| A range tombstone for `delete-span` | Constant time, but it cannot select by age, and the feed would have no keys |
| An index by time | One more row per write on every replica, which costs as much as the deletion. The searches below cost less |
| Finding the rows in the change feed's rows | They would have to be kept for the whole age |

So the leaseholder commits ordinary deletions in a one-entry Prepare, and an expiry rule is a span deletion that repeats.

**The search runs off the loop, and the Prepare reads no table.** The first design let `RequireVersion` look up each of 1,024 keys on the loop. Those are the coldest keys of the
store, so that would block the loop on the disk and fill the version cache with rows that are about to go. But any version that is newer than the search's view is in the active
write buffer, as long as no flush has begun. The loop therefore probes that hash index, and repeats the page after a flush. The writes keep `RequireVersion`, so a Prepare that
the write budget delays is checked in full. The variant with lookups was not timed.

**Any entry in the lock table makes a key skip.** `FindLockBlocker` would have been wrong: it lets an exclusive lock follow a committed one whose version is not stored yet.

**A stale rule.** A node that is cut off from the system group would go on with a removed rule, or with an age that was raised because it was too short. A sweep reads the clock, then
refreshes the directory, and takes its cutoff from that earlier reading. So every deleted row had expired under a rule in force, however late the request arrives.

**A delayed `DeleteSpan` lost data.** At first the node chose the timestamp of a call that had none. An independent test delayed the Go client's first attempt by 3 s. The retry succeeded,
a new row was written, and the abandoned attempt then deleted it. A deleting call must now name a past timestamp, which the client gets from a count. The simulation had missed this, because it starts below the service.

**Overlapping prefixes are refused.** With `a/` at an hour and `a/b/` at a day, the operator probably means an exception, and two independent sweeps would delete it after an hour.

**The feed marks both causes,** in the change row only, so the format of versions is unchanged. The simulation needs that mark as well: no client hears of these transactions,
so its history takes them from the feed, and the clients' reads then check them.

## The schedule

Random keys have expired rows everywhere, so a pass reads the whole prefix. With a period of a tenth of the age, each row is read about ten times and kept 5% longer on average.

- Deleted keys stay for the history retention. With an age of a minute and the default hour, each would be read 600 times, or about 270 µs per row. The period therefore grows by 20 µs per deleted
  key that the last pass met, up to a tenth of age plus retention. A small prefix keeps the short period.
- A pass at full speed would delete hours of keys in a burst. Each pass spreads its pages over three quarters of the period, by the page count of the previous one.
- A sweep belongs to a rule and a group, not to a rule alone. Otherwise a node that got its leases just after its first pass would wait a whole period, and one that restarts more often would never expire anything.

## Scans over deleted keys

After a `delete-span` of 2 million rows, `scan --limit 1` on that prefix took 1.9 to 2.3 s, and 3.3 s in reverse, each time. A queue or an expiring log would pay that for an hour of deletions.

| Option | Result |
|---|---|
| A block property that marks blocks of deletions | Not built: the deletion and its value are in different runs until a merge, so skipping one run's block would bring the value back |
| Larger pieces | Not built: the background search shows the limit, 0.45 µs per key against 1.7, and that is still linear |
| Each replica remembers the runs that its scans passed | The first scan took 1.1 s, and later ones 25 to 32 ms, which is the start of the command. Chosen |

A run is valid from its newest deletion on. The first draft used the scan's own timestamp and joined all adjacent runs. Each scan of a queue would then have raised the whole run above the
timestamps of its concurrent readers, so recent runs stay separate for 10 s. A write into a run splits it, and a handover or a repair drops all runs.

## Erasure

A test deleted one row of 5,000 on an idle cluster and searched every file. The value stayed in a table on all three nodes after 300 rounds of collection. The store's erasure sweep fixed that.
The log recycles its segments, and an idle node never overwrites them. Zeroing each released segment would double the log's writes, so every 24th round of collection retires all present
segments instead: they are removed, not recycled, once a checkpoint covers them.

## Measurements

[benchmarks-up-to-v0.1.0.md](../performance/benchmarks-up-to-v0.1.0.md) has the figures from two shared cores: 8% more CPU per transfer, which is about 25 µs per key. A `delete-span` costs 6 µs per row and ten visits 4.5 µs, so over half of it is
unexplained; the merges that a retention of 6 s causes are the suspect. The transfers' p99 rose in each pair, from 44 to 84 ms to 99 to 205 ms, on cores that were three quarters busy with the nodes alone.
In a run of 14 minutes at 4,000 transfers/s on three nodes, a store had 410 to 720 MB and a node 690 to 800 MB of memory. The cores were saturated and 1% of the transfers timed out. Its final check found no violation, and 19.2 million expired rows.

The first long run used the default memory of a machine with 128 GiB, and each node grew to 2 GB in ten minutes without levelling off. The caches had not reached their limits, so the run was repeated with 1 GiB.

A profile of `delete-span` had 12% in the version cache, where each flushed deletion took a slot. Deletions no longer do, but one run before and one after showed no gain: 12.4 and 13.0 s of CPU.

**Nine nodes on 32 cores at 40,000 transfers/s gave no usable comparison.** The text keys start in one range, so each run began overloaded, and was measured from 26 to 41 s, with an age and a retention of 10 s.

| Run | Without expiry: transfers/s, CPU µs, p99 ms | With expiry |
|---|---|---|
| 1 | 42,431, 533, 892 | 39,861, 572, 62 |
| 2 | 39,966, 541, 55 | 23,892, 409, timeouts |
| 3 | 39,939, 561, 91 | 27,459, 314, timeouts |

In runs 2 and 3 with expiry, no handover ended in those 15 s, and the load had apparently not been spread. **The cause is not known.** On six overloaded nodes and two cores, the scatter finished within 36 s
with and without expiry, but later with it. One suspect is that a sweep does not yield to an overloaded leaseholder. Another is that every copy of a replica also sends and checks a list of all keys once its source has collected a deletion.
[Both were wrong](../placement/overloaded-range-does-not-spread.md).

## Checks

Ten mutations were run against the scripted tests. Seven failed at once. Of the other three:

- Ignoring deltas in memory passed, because a pending add usually holds the key's lock too. It now has a unit test.
- Ignoring a failed refresh passed, because the test ended before the second timeout. It now runs longer.
- Ignoring the end of the leaseholder's term passes, because a closed leaseholder proposes only a full entry. The guard stays, untested.

The simulation could not rewrite a row during a search at first, because a background task and its result were one event. `Host.BackgroundResultDelay` separates them. Its operator also
changed rules while the run waited for equal directories, so that one seed in 240 never converged. It now acts only while clients run.
