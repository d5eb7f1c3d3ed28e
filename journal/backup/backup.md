# Backup and restore

[bulk-path.md](bulk-path.md) has the speed. These decisions are about failures, and were made by reasoning and tests.

## A backup that outlasts the retention

2 TB at 200 MB/s takes 2.8 hours, and history is kept for one.

| Option | Verdict |
|---|---|
| Tell operators to raise the retention | It is fixed at `init`, and costs disk space all day |
| Pin a store snapshot on each leaseholder | Lost with a restart, a lease move or a handover, and with the command |
| Copy at moving timestamps, then replay the changes | Needs an incremental scan that sees deletions, and repeats at least once per retention period |
| A hold in the directory (chosen) | One small replicated fact that already reaches every node |

A hold expires unless it is renewed, so a forgotten backup cannot fill the disks. It is needed only for progress: a
replica checks each read against what it has really collected, so a node that missed the hold gives an error and never
wrong rows. That is why a backup can proceed while the system group is down. With collection changed to ignore holds, the
retention test fails with exactly that error.

## Resuming without a plan

A list of ranges with a checkpoint each goes stale as ranges split, and is one more file to keep consistent with the
data. Instead, each block states the span that it covers. The remaining work is the gaps between the whole files, and
the same function proves a backup complete. It also lets the work follow the data: what remains of a span after a full
file is halved by the current ranges.

Files are renumbered on resumption, so the manifest needs only their count. It stays a few hundred bytes at any size,
which made its memory limit trivial. Each of its fields is repeated in or summed from the blocks, so it needs no
checksum; a test flips a bit in every byte of a backup to show that.

A resumed backup reads its files again. That costs disk time, but a file that was damaged meanwhile is replaced while
the snapshot still exists.

## A restore that is killed

Half a ledger that answers requests is the worst result: balances look plausible and do not add up.

| Option | Verdict |
|---|---|
| A progress file beside the backup | The backup may be read-only, another machine may resume, and clients are not stopped |
| A marker key | Every key belongs to the application, and clients would have to check it |
| Close the cluster in the directory (chosen) | Admission compares one integer per request |

Nodes learn of the directory by heartbeats, so one that is cut off may still admit a write. The restore therefore never
replaces a value, and compares the whole cluster with the backup before it opens. That comparison and the verification
before it are why a restore ran at 86 MB/s where an import ran at 137. It also makes resumption stateless: the same
comparison yields the missing rows.

Three holes found by rereading the design, each now tested:

- A delayed request could close the cluster again after the restore had finished. The directory keeps the last ended ID.
- With endpoints of two clusters, the empty one could pass the check and the live one be closed. Such endpoints are
  refused, and the request names its cluster.
- The original cluster, emptied and restored, would report transactions after the snapshot as committed. It is refused.

Commit timestamps are not restored. Writing below a leaseholder's clock would change reads that it has already served,
and their node IDs would collide with the new cluster's.
