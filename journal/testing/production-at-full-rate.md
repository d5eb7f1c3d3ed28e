# The production scenario at its full rate

The scenario had passed only at 600 transfers/s on 3 nodes. Its target is 20 minutes at 20,000/s without a failed transfer. **No run has met that.**
All runs here had 9 nodes, the standby's 3 and the generator on one machine that other work shared.

| Commit | Rate, duration, cores | Result |
|---|---|---|
| 14d13233 | 20,000/s, 50 s, 24 cores at a load of 100 | Failed: 47 recorded requests timed out, and an audit outlasted the history retention, which ended the run |
| After a890566a | 2,500/s, 150 s, 4 busy cores, `--busy-machine` | No violation, but 42,044 of the benchmark's requests failed. The standby and the restore equalled the source |
| 9ba2d7a4 | 20,000/s, 20 min, 16 cores | Stopped after 4 minutes at 8,300/s. Other processes took about 7 of its cores: they had the idle scheduling class, which does not apply between the kernel's autogroups |
| 9ba2d7a4 | The same, with the cores to itself | **Failed, and ended after 5 minutes.** See below |
| 6e7ae247 | 10,000/s, 20 min, the same cores | No transfer failed. Stopped by hand during its last check, the comparison of the replicas |

## The run at 20,000/s

It began at the full rate on 14 of the 16 cores. With expiry and the second snapshot, the nodes took 10.3 cores, the standby 2.4 and the generator with the backup 2.5, and about 16,000 transfers/s committed.
Of the recorded requests, 476 timed out after refusals for overload, the first at 17 s. The replacement of a node took 48 s. During the zone's outage, an audit that had run for over 2 minutes got another refusal, which ends the run.
The recorded history had no wrong answer, and the replicas agreed. The ledger, the standby and the restore were not compared.

The nodes' CPU time, in 8 s of the saturated cluster:

| Work | Share |
|---|--:|
| The event loops | 39% |
| The search for expired rows | 16% |
| Merges and flushes of the store | 16% |
| Preloads of cold rows, mostly for statements | 9% |
| All else, including the feed's pages, sorting and verification | 20% |

So the scenario needs more than 16 cores. The search is probably large because rows expire after one minute, so a pass crosses as many deleted keys as live ones.
The disk use was 27 GB and still growing by about 50 MB/s.

## The run at 10,000/s

It committed 12,022,717 transfers, with a p50 of 14 ms, a p99 of 63 ms and a maximum of 254 ms, and expired 49 million rows. The node's replacement took 11 s. The rolling restart used the same binary.
The recovery point was at most 1.8 s old. The ledger, the history and the feed had no violation, and the promoted standby and a restore each equalled the source, in 27.9 million rows.
The checks after the load had taken 9 minutes when the run was stopped, so the replicas were not compared, and the report has that as its one violation.

From the first half to the second, the peaks went from 12.5 to 15.9 GB of disk, from 15.8 to 18.4 GB of memory, and from 2.3 to 3.9 GB of backup. That is within the scenario's limits.
The statement entries never expire, which explains growth on disk. The memory was still rising at the end, and the cause is not traced.

## 20,000/s on 32 cores

**The scenario also saturates 32 cores, and fails there.** One run each:

| Commit | Machine, duration | Result |
|---|---|---|
| c28a5b41 | Shared with other work, 20 min | 144 recorded requests timed out, the first at 7 s. The feed fell behind its retention, which ended the backup. The run ended after 10 minutes, because a returning zone had not caught up within 2 |
| c28a5b41 | Its own, with up to 3 stolen cores, 6 min | 174 timed out, the first at 13 s. It ended in the same way, after 4 minutes |
| 17f167f2 | The same, without steal, 2 min | 84,218 of the benchmark's requests failed, with a p99 of 2.7 s. An audit outlasted the retention |

No run had a wrong answer, and the replicas agreed. On the machine of their own, both builds kept 65 to 85% of the cores busy, and waited for the disk in another 3 to 12%.
They read 0.5 to 1 GB/s, because the scenario keeps the tables out of the page cache. The durations differ, so these runs do not compare the builds.

At 8,000/s, the nodes took 7.3 cores, the generator 1.6 and the standby 0.8. Their profile has no single large item: 64% is in the event loops, and merges, the feed and verification have 5 to 6% each.
No fix was tried. An earlier run of 17f167f2 had passed 5 minutes, so the rate is at the limit of such a machine.

### The rising memory

The sums over the nine nodes in the first of these runs, in GB, with a `--memory-bytes` of 7.5 GB each:

| Minute | Resident | Go's runtime | Outside it | Of that, the key filters |
|--:|--:|--:|--:|--:|
| 2.5 | 17.3 | 8.6 | 8.8 | 0.15 |
| 3.5 | 19.8 | 8.9 | 10.9 | 0.20 |
| 6 | 22.8 | 10.2 | 12.6 | 0.36 |
| 7.5 | 23.1 | 9.7 | 13.4 | 0.46 |
| 9 | 21.3 | 9.0 | 12.3 | 0.46 |

The heap is flat, and the rise is outside it, where the block caches, the write buffers and the filters are. Those [grow with the data up to their limits](../../docs/design/storage.md#memory), which add up to over 30 GB here.
The nodes export no size of their block caches, so their share is inferred.

## Changes

An audit that outlasts the retention is now a violation instead of the end of the run. The restore runs also if the standby has failed, and reuses its disk space.
An audit's limit of 2 minutes still counts from its start, and not from its last row.
