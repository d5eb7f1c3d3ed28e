# Garbage collection

[rolling-merges.md](rolling-merges.md) has since replaced the markers, the rounds' pacing and the freeing of space. The rules for
what is safe and for snapshots still hold.

## Problem

Nothing was ever deleted. A transfer leaves two overwritten balances and an outcome, about 150 of its 750 stored bytes,
and a deleted key kept all its versions. A node holds up to 100 GB of which a few percent change in an hour, so a scan for
garbage would cost far more than the garbage. Pebble has no compaction filter. Receipts and fences needed no work: they
are in memory, in buckets by deadline, and already expired.

## Finding the garbage

Only the last option was built. The others were rejected by reading Pebble's source, so they have no numbers.

| Option | Why not |
|---|---|
| Scan all keys in each round | Proportional to the data |
| A range deletion below each overwritten version | Needs no read, but every point lookup searches a table's range deletions, and Pebble estimates the bytes below each one |
| Rewrite a span without its garbage and swap it in with `IngestAndExcise` | Proportional only above a threshold such as 25%, which a ledger never reaches. It must also exclude flushes meanwhile, and it removes rows from open snapshots |
| Block properties to find blocks with old versions | A version and the one that overwrites it are in different tables. With balances spread among audit rows, nearly every block qualifies |
| **Markers** | |

A flush writes a marker, (end of the version's period, key), for each key that it may overwrite or that it deletes. Pebble
sorts and merges the markers, so a round reads them in key order, visits each key once per period, and writes point
deletions through the write buffer. A separate ingestion of the deletions would have doubled the depth of level 0.

Two things keep new keys from getting markers: the key filter knows most that are new, and a put whose key was checked
to be absent is flagged, which also works in a store too large for the filter. A blind put of a new key in such a store
costs one needless lookup.

The period is half the retention, at most 15 minutes. A visit costs a seek in every level, so a longer period is cheaper
for keys that change often. In a profile at 10,000 transfers/s with 60 s periods, a running round was 7% of the node's CPU.

Outcomes would have needed a marker and a deletion each. They now sort by the minute of their deadline first, so one range
deletion removes them, and compactions leave old minutes alone. The price is that a span's outcomes are no longer
contiguous: an export skips through each minute, and a removed replica's outcomes stay until they expire. An iterator per
minute and span would have taken 1.6 million of them for one snapshot of a day's outcomes.

## Deciding what is safe

A replicated threshold per group was the first plan. It would wake every idle group each period. A node-wide minimum of
the groups' timestamps fails the other way: one idle group or old lock stops everything. So the horizon that reads are
checked against is per node and comes from cluster time, and each key is collected only below its own replica's complete
timestamp. An idle group's timestamp is old, but it is above all that group's rows. A key that is held back gets a new marker.

Each of these would have given a wrong answer:

| Sequence | Remedy |
|---|---|
| A replayed add reads the version below it, which was collected, and overwrites the right sum | A round lists the complete timestamps, then forces a checkpoint, and only then deletes |
| A transaction scanned a key that was deleted and collected, so validation finds no change | Validation from below the horizon is a conflict |
| One group answers "absent" for a collected deletion, and another group's older answer completes the snapshot | An answer is valid only from the horizon on |
| A crash keeps the removal of a deletion but not that of the versions below it | The deletion goes last |
| A snapshot imports a deletion, a round collects it, and the next chunk imports the older version | Imports drop rows below the replica's complete timestamp, and clearing spans ends a round |
| A rebuilt key filter lacks a collected key whose deletion is still in the version cache, so a flush skips the cache | Once any deletion was collected, a flush always updates the cache. Found by reading; its test first passed without the fix, because other reads had evicted the row |

## Snapshots that miss a deletion

A snapshot sends only rows above the follower's complete timestamp, and may stop anywhere. If the leader has collected a
deletion above that timestamp, the follower would keep the key for good.

| Option | Why not |
|---|---|
| Clear the follower first | An interrupted stream leaves a voter without rows, which another leader may then catch up from its log |
| Keep deletions until all replicas have them | Needs messages in idle groups, and a follower's log can be ahead of what it has applied |
| Stage the whole snapshot and swap it in | The best for rebuild time, but the swap must be atomic with a checkpoint in the write buffer |
| **List the leader's keys** | |

The leader lists its keys that have a version at or below its horizon. If the follower has an old version of an unlisted
key, the key was deleted, and the follower writes a deletion just above that version. That is one more true fact, so a
stream can still stop anywhere. Lists are sent only if a deletion was collected above the follower's timestamp, so a ledger
that never deletes sends none.

The first version bounded "old" by the leader's complete timestamp, so that a stale leader could not delete what a newer
one had sent. A handover can bring in an old lock and lower that timestamp below what was already collected. The bound is
now the leader's threshold, and each locked key carries its own stamp.

## Freeing the space

Deletions free nothing until a compaction reaches them, and level 0 waits for a depth of 16. The store counts the deleted
bytes and compacts their extent itself once they are a quarter of it, one bottom table at a time, so that it works on a
nearly full disk. Pebble's own trigger for dense tombstones is off, so that one rule decides.

## Full disks

Refusing writes only when a majority is full keeps a group available, but the one full node then runs out of space, exits
and needs an operator. Refusing at the first full voter keeps three replicas and recovers by itself, and stopping that
node gives the other behavior. The state travels in heartbeat replies. The same field reports a flush backlog, during
which a leaseholder leaves large writes unanswered until they are sent again.

The reserve is what the store needs to keep working, not a share of the disk: 10% of a large laptop disk would refuse a demo.

## Result

In the 30-minute run of docs/benchmarks.md, the three nodes each deleted about 42 million versions, and memory, log and locks
stayed flat. The latency target is missed, and collection is part of the cause. By the position of a window in the 60 s
period, the median p99 was 82, 82, 66, 51, 63 and 79 ms, and 11 of the 13 windows above twice the median were in the three
worst positions. A round took about 50 s, so it passed the 45 s after which it stops sleeping, and all nodes start their
rounds together. Which of those matters was not isolated. Not tried:
offsetting the nodes' periods. The default retention has periods of 15 minutes, which
visit each account a fifteenth as often, but was not run for that long.

## A pace from the previous round

f3ecf3f plans each round to take 80% of its period, from the time that the previous round worked. Four 30-minute runs ran at the
same time, each on three machines of its own. None found a violation.

| Pace | Median window's p99, ms | Windows above twice that | Failed transfers |
|---|---|---|---|
| A quarter of a core | 57, 82 | 16, 31 | 0, 19,033 |
| From the previous round | 43, 42 | 41, 9 | 10,007, 0 |

Both runs with failures had them while a host stole 3 to 4 of one machine's 8 cores. The median may be lower with the new pace,
but the slow windows remain, and two runs on different hosts do not separate it from the steal. The next commit removes it.
It deserves a repeat on dedicated machines.
