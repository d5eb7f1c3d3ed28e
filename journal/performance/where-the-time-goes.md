# Where the time goes

## Questions for separate machines

One machine of 32 cores cannot answer these, because its nodes share the cores and one disk.

1. On 60 machines at 50,000 transfers/s with cold accounts, how far is the latency from the hardware's limit, and which stages hold the rest? (60 machines)
2. Does the peak grow at 80% of linear from 15 to 60 machines? It was 58%. (15 machines, then 60)
3. Do the kill of a node, the loss and return of a zone, a zone's power loss and growth keep every answer right at that rate, and what do they cost? (60 machines for the kills, 15 for the power loss)
4. Does a node with 15 GB and proportionally little memory sustain its share of the load for 20 minutes, through a kill, a rebuild and growth? One machine lacks the disk space. (9 machines, then 18)
5. What did the changes since the first table gain, against 96e42872 and ffcd78c? (60 machines, the least starved of 72, and 15 for the peak)
6. Stalls are no longer amplified, lease moves are cheap, slow leaders lose their leases early, and entries are smaller. Did that cut the p99 of 64 to 245 ms on separate, noisy machines? Do leases flap there, and what holds the rest? (60 machines)

## Setting of the first table

Separate virtual machines of 4 cores and 16 GiB, with one node each, in three zones, and 20,000 ranges. No delay is added, because the
machines are already 0.7 to 2.9 ms apart one way. Their network is a tunnel that runs on their own cores. Twelve generators on the
machines of followers send 50,000 transfers/s, each through its local node. Their histograms are merged.

**The size is 4.8 GB per node, or 96 GB before replication: 5% of the 2 TB.** A disk holds about 17 GB, and the preload below was too slow to fill it.
The cold runs have 12 million accounts, which were created before the last 2 GB of history, and `--memory-bytes` of 2.5 GB. All tables are evicted from the
page cache twice a second. A transfer then makes 1.0 table reads. The warm runs have 1 million accounts and no history.

**The hosts are overcommitted.** A machine lost 0.7 of its 4 cores to its host on average, and in every run several lost over 2. Which ones changed from
minute to minute. Processors differ too. Only adjacent runs are comparable.

## First table: commit 96e42872

### The limit

| Part | How it was measured | Median, ms | p99, ms |
|---|---|--:|--:|
| Round trip | 200 bytes over one idle TCP connection. The middle of five pairs, whose medians were 1.8 to 5.8 | 2.5 | 5.8 |
| Sync | An append of 4 KiB and `fdatasync`. The middle of five machines | 0.44 | 2.1 |
| **One consensus round** | Their sum. The idle cluster's R was 2.6 to 3.6 | **2.9** | **7.9** |
| A transfer | Coordinator to leader, leader to follower, a sync, follower to coordinator: 1.5 round trips and a sync. All machines are equally far apart | 4.2 | 10.8 |
| The skeleton | Only those messages and syncs, at 50,000/s on the same machines. The median generator of two runs | 30, 52 | 369, 280 |

The skeleton has no failover, so it waits for every starved machine. On these hosts it is no lower bound.

### The runs

| Run | p50, ms | p99, ms | Maximum, ms | Failed | p50 over the limit |
|---|--:|--:|--:|--:|--:|
| Warm, 20 s | 26.7 | 189 | 667 | 0 | 6 times |
| Warm, 20 s, noisier | 65.7 | over 5,000 | 26,100 | 83,043 | 16 times |
| **Cold, 45 s** | **31.7** | **646** | 3,301 | 0 | 8 times |

No check found a violation. All failures were at one generator, whose machine lost 2.7 cores, and which was not allowed to use another node.
Without the one generator whose machine lost 2.1 cores, the cold run has a p99 of 299 ms.

### By phase

Means in ms over the generators: of the transfers around the median, and of those above the p99. The cold columns leave out the starved generator.

| Phase | Warm, typical | Warm, slowest 1% | Cold, typical | Cold, slowest 1% |
|---|--:|--:|--:|--:|
| Generator and client, over loopback | 3.2 | 23 | 1.9 | 3 |
| Coordinator: queue and work | 4.4 | 35 | 3.2 | 5 |
| Pacing, at three steps | 6.4 | 13 | 5.9 | 20 |
| Network, three hops | 8.0 | 48 | 7.3 | 22 |
| Leader: queue and work | 2.7 | 6 | 5.9 | **177** |
| Table reads | 0 | 0 | 0.7 | 49 |
| Syncs | 2.7 | 15 | 2.9 | 8 |
| Follower: queue and work | 2.6 | 31 | 2.7 | 3 |
| Waiting for a leaseholder or the clock, admission, retries | 0 | 2 | 0 | **128** |
| Lock waits | 0 | 0 | 0 | 0 |
| Total | 30.0 | 173 | 30.5 | 414 |

### What the machines did

Shares of 4 cores in the cold run, from `/proc`. Sending is the tunnel and the kernel's time in the node, which includes its file calls. The disk's share is of the time with a request in progress.

| Machines | Computing | Sending | Generator | Other | Stolen | Idle | Disk busy | Event loops busy |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 12 coordinators | 13% | 17% | 13% | 12% | 14% | 31% | 19% | 77% |
| 20 leaders | 17% | 18% | | 10% | 12% | 42% | 31% | 57% |
| 28 followers | 6% | 9% | | 7% | 20% | 58% | 21% | 20% |

The machines mostly wait. The typical transfer spends 24% of its time in transit, 19% in pacing, 12% on disks, and 45% in or before
event loops and the client. The loops' work is in few places, while the cores that could do it are idle or stolen.

### Why the slowest were slowest

- **A slower machine.** A transfer needs about 7 of the 20 triples, so one starved machine delays a third of all transfers. In the warm run, one leader, whose rounds took 21 ms instead of 5,
  was the slowest node of 224 of the 300 slowest transactions.
- **Long batches of a leader's loop.** In the cold run, the slowest 1% spent 87 ms in one batch, and as long before it. The peak of 15 machines shows the same, on a machine that lost no core.
- **Lease moves.** Slow nodes gave up 0.5 leases per second, and `routing` is the longest stage of 130 of the 300 slowest.
- **Needless recovery.** Without any fault, 450 to 970 recoveries per second ran against coordinators that were only late.

### Phases of machines

| Phase | Half | 90% | Last | Why the last |
|---|--:|--:|--:|---|
| Preload of 2 GB per node, by a generator on each of 60 machines | 153 s | 164 s | 176 s | Every batch waits for groups on starved machines: the cluster as a whole ran at 13 MB/s per node. In the first 40 s, a machine was 50% busy and 16% stolen, and its disk 22% busy |
| Preload of 0.3 GB per node, 15 machines | 8.5 s | 10.2 s | 11.7 s | The last generator's machine lost 1.7 cores |

## Second table: commit 6e7ae247

These are other machines: the 60 of 72 that lost the least to their hosts in a trial of 25 s. They then lost about 0.3 cores each, so **this table does not compare with the first.**
**The size is 9.4 to 9.8 GB per node, or about 190 GB before replication: a tenth of the 2 TB.** Thirty generators imported it at 18 MB/s per node, until a fixed time.
The accounts are older than all of that history. Each cold run restarts the same cluster with its build, 22 s before the load, and has the generator of 25adf9e3, which is that of 6e7ae247.

| The limit, from the middle of seven idle pairs and disks | Median, ms | p99, ms |
|---|--:|--:|
| Round trip; sync | 1.6; 0.26 | 5.2; 1.4 |
| One consensus round. The idle cluster's R was 2.3 to 2.4 | 1.8 | 6.6 |
| **A transfer:** 1.5 round trips and a sync | **2.6** | **9.2** |

The p99 column adds the p99s of the parts. It ignores that a transfer waits for the slowest of about seven groups.

### The runs

The builds alternate, and each cell has the three runs in order. No request failed, and no check found a violation. Each warm run has a new cluster and the generator of its own build.

| Run | Build | p50, ms | p99, ms | Maximum, ms | CPU per transfer, µs |
|---|---|---|---|---|---|
| **Cold, 35 s** | **6e7ae247** | **16.3, 15.7, 13.1** | **134, 245, 64** | 645, 1,142, 221 | 728, 739, 752 |
| | 96e42872 | 18.5, 15.3, 13.7 | 93, 117, 185 | 380, 860, 2,028 | 727, 735, 754 |
| Warm, 15 s | 6e7ae247 | 14.6, 15.5, 14.8 | 146, 68, 69 | 299, 182, 148 | 522, 521, 510 |
| | 96e42872 | 12.6, 17.2, 14.5 | 321, 334, 244 | 1,842, 1,065, 1,543 | 528, 528, 523 |
| | ffcd78c | 15.4, 15.4, 24.0 | 48, 63, 184 | 153, 223, 866 | 708, 687, 668 |
| 10 s, the median generator | Skeleton | 22.0, 9.7, 13.5 | 169, 38, 87 | | |

**The cold p50 is 5 to 6 times the limit, and the p99 7 to 27 times. The aim of twice the limit is missed, and the cold runs show no gain over 96e42872.**
The warm p99 is lower than that of 96e42872 in all three rounds, but higher than that of ffcd78c in two. The skeleton's varies fourfold, so three short runs establish neither. Only the quarter less CPU time than ffcd78c is beyond the noise.

### By phase

Means in ms over the three cold runs and their generators.

| Phase | 6e7ae247, typical | Slowest 1% | 96e42872, typical | Slowest 1% |
|---|--:|--:|--:|--:|
| Generator and client, over loopback | 1.5 | 10 | 1.5 | 7 |
| Coordinator: queue and work | 2.2 | 8 | 2.5 | 10 |
| Pacing, at three steps | 3.3 | 8 | 3.5 | 11 |
| Network, three hops | 3.8 | 26 | 3.9 | 22 |
| Leader: queue and work | 1.9 | **86** | 1.9 | **95** |
| Table reads | 0.3 | 11 | 0.3 | 11 |
| Syncs | 1.4 | 11 | 1.4 | 7 |
| Follower: queue and work | 1.2 | 5 | 1.4 | 3 |
| Waiting for a leaseholder or the clock, admission, retries | 0 | **42** | 0 | **23** |
| Total | 15.6 | 208 | 16.6 | 189 |

### What the machines did

Means of the cold runs of 6e7ae247. Other is interrupts and all other processes, the sampler and the eviction included.

| Machines | Computing | Sending | Generator | Other | Stolen | Idle | Disk busy | Event loops busy |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 12 coordinators | 10% | 18% | 12% | 21% | 6% | 31% | 16% | 64% |
| 20 leaders | 14% | 19% | | 12% | 7% | 47% | 27% | 44% |
| 28 followers | 4% | 9% | | 8% | 10% | 70% | 17% | 15% |

### What stands in the way

- **The tail is one starved leader.** In each of the three runs, a leader that lost 1.1 to 1.7 cores was the slowest node of 92 to 186 of the 300 slowest transactions. In the two worse runs, leases then moved,
  and `routing` or `clock_wait` was the longest stage of 235 and 277 of the 300. Starved followers cost little: the best run had three that lost about 2 cores.
  So the next steps are to notice a slow leader at a lag of tens of milliseconds, and to move a lease without a pause of hundreds. Both need machines whose noise can be controlled.
- **The typical transfer waits at many steps,** none of which has over a quarter of its time. Transit and syncs, which no design avoids, are 5.2 ms under this load, twice their idle sum.
  Pacing adds 3.3 ms, and the loops and the client 6.8. Less pacing [did not help](#what-did-not-help-and-wrong-guesses), because more packets cost the same time in the tunnel.

## Third table: commit a7efe460

These are 60 other machines, unselected. They lost 0.5 to 0.9 cores each, and several lost about 2 in every run, so **this table does not compare with the second.**
Each run measures 35 s after 5 s of warm-up, and each generator uses only its local node. After the first pair of runs, whose p99 one starved generator set, the generators ran on the followers that had lost the least.

**On new clusters, the p99 fell to between 33 and 52% of that of 17f167f2 (v0.1.1). The cold job missed the earlier 64 to 245 ms in every run, and one run had failures. Leases flap.**

| The limit, from the middle of 30 idle pairs and 60 disks | Median, ms | p99, ms |
|---|--:|--:|
| Round trip; sync. The pairs' medians were 1.4 to 7.7 | 2.5; 0.49 | 9.5; 2.4 |
| One consensus round. The idle cluster's R was 2.2 to 3.1 | 3.0 | 12.0 |
| **A transfer:** 1.5 round trips and a sync | **4.3** | **16.7** |
| The skeleton with `-interval 1ms -sync aio`: the median coordinator of one run of 10 s | 39 | 145 |

### The runs

The warm runs alternate, each on a new cluster with the generator of its own build. The cold runs have the settings of the second table, with a restart of all nodes 22 s before each load.
**Their size is 10 GB per node, or 200 GB before replication: a tenth of the 2 TB.** That cluster had version 2, so 17f167f2 has no cold run. No check found a violation, and no transfer was ambiguous.

| Three runs in order | Warm, 17f167f2 | Warm, a7efe460 | Cold, a7efe460 |
|---|---|---|---|
| p50, ms | 24.6, 27.7, 41.2 | 20.9, 21.2, 26.4 | 52.0, 30.3, 45.3 |
| **p99, ms** | 1,056, 318, 364 | **376, 104, 189** | **Over 5,000, 344, 250** |
| p99 of the median generator, ms | 187, 276, 285 | 104, 87, 116 | 270, 326, 227 |
| Maximum, ms | Over 5,000, 1,096, 1,483 | 1,557, 691, 882 | Over 5,000, 1,806, 814 |
| Failed transfers | 1, 0, 0 | 0, 0, 0 | **33,726**, 0, 0 |
| CPU per transfer, µs | 645, 609, 580 | 600, 587, 576 | 1,206, 1,009, 1,212 |
| KB written per transfer | 12.0, 11.7, 11.4 | 9.9, 9.5, 9.3 | 21.6, 18.3, 21.0 |
| Stolen cores per machine | 0.6, 0.7, 0.9 | 0.6, 0.7, 0.8 | 0.6, 0.5, 0.6 |
| `leader_elected`. A new cluster has 120 groups | 6, 48, 30 | 30, 47, 30 | 114, 147, 198 |
| `jitter_detected` | | 10, 13, 14 | 15, 19, 23 |
| `slowness_detected` | 1, 5, 4 | 4, 4, 3 | 5, 4, 5 |
| Percent of the leases on machines that lost over 1.5 cores in that second | 3.9, 11.7, 17.2 | 1.1, 5.6, 4.8 | 4.8, 3.8, 4.4 |

The warm p50 is 5 to 6 times the limit, and the p99 6 to 23 times. Without the run that failed, the cold p50 is 7 and 11 times the limit, and the p99 21 and 15 times. **The aim of twice the limit is missed.**
The changes ran only together here, so these runs give none its own gain.

### By phase

Means in ms over the runs and their generators. A cell has the typical transfer, and then the slowest 1%. A starved generator weighs as much as any other, so the typical totals exceed the p50.

| Phase | Warm, 17f167f2 | Warm, a7efe460 | Cold, first run | Cold, other two |
|---|--:|--:|--:|--:|
| Generator and client, over loopback | 7.5; 27 | 2.8; 19 | 9.3; 5 | 3.4; 10 |
| Coordinator: queue and work | 8.2; 14 | 4.4; 36 | 17.5; 12 | 6.4; 14 |
| Pacing, at three steps | 6.3; 10 | 5.3; 15 | 10.8; 17 | 7.1; 15 |
| Network, three hops | 10.1; 66 | 7.2; 42 | 10.0; 20 | 7.8; 27 |
| Leader: queue and work | 6.6; **155** | 3.2; **57** | 12.5; 125 | 6.7; **166** |
| Table reads | 0; 0 | 0; 0 | 2.0; 28 | 0.8; 32 |
| Syncs | 3.0; 13 | 2.4; 10 | 3.2; 7 | 3.5; 13 |
| Follower: queue and work | 2.3; 7 | 2.2; 8 | 2.7; 4 | 3.5; 7 |
| Waiting for a leaseholder or the clock, admission, retries | 1.7; **148** | 0; **13** | 6.5; 92 | 0.1; **123** |
| Timeouts of failed transfers, and the rest | 0; 0 | 0; 0 | 0; **843** | 0; 8 |
| Total | 45.8; 440 | 27.6; 200 | 74.5; 1,152 | 39.0; 414 |

### What the machines did

Shares of 4 cores with a7efe460. A machine keeps the role that it had in the new cluster, wherever the leases went. The last column is the mean of a node's two loops.

| Machines | Computing | Sending | Generator | Other | Stolen | Idle | Disk busy | Event loops busy |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Warm: 12 coordinators | 11% | 16% | 13% | 12% | 15% | 33% | 15% | 32% |
| 20 leaders | 8% | 13% | | 11% | 15% | 53% | 17% | 19% |
| 28 followers | 4% | 9% | | 7% | 21% | 58% | 18% | 11% |
| Cold: 12 coordinators | 17% | 20% | 12% | 18% | 10% | 23% | 23% | 56% |
| 20 leaders | 16% | 18% | | 11% | 13% | 43% | 31% | 23% |
| 28 followers | 13% | 14% | | 8% | 17% | 48% | 28% | 15% |
| Preload, up to the 90%: 20 leaders | 25% | 19% | In other | 9% | 12% | 35% | 24% | 39% |
| 40 importers | 28% | 19% | In other | 20% | 14% | 18% | 24% | 51% |

**The preload** ran for 395 s at 24 MB/s per node. Forty importers shared the first 4 GB per node, and each then went on with more. Half had finished their share after 187 s, 90% after 252 s, and the last after 309 s.
The last one's machine lost 2.3 cores, and those of the three before it 1.0 to 1.5. Its node had 6.1 GB at the end, when the median node had 9.7.

### What stands in the way

- **Leases flap, because a starved machine looks healthy once it is idle.** In a warm run, 15 to 26 of the 60 nodes reported jitter, for a median of 8 to 18 s. One triple moved its leases four times in 7 s: its leader, which lost 1.6 cores,
  took them back and gave them up again. The preload had 987 elections, and half of its 130 repeated detections came within about 6 s of the node's recovery. Detection takes seconds, and each return pays them again.
  In the warm runs, one node that lost 0.7 to 1.6 cores was still the slowest node of 144 to 170 of the 300 slowest transactions. A longer hold after each recurrence is untried.
- **A move is cheap only for warm data.** On new clusters, the slowest 1% waited 13 ms for a leaseholder, the clock or admission, instead of 148. In the cold runs, `routing` or `clock_wait` was the longest stage of 192, 249 and 147 of the 300 slowest.
  In the second, a leader with a jitter of 4.4 ms gave its leases to two followers. Within 2 s, one of them lagged by 140 ms, although it lost only 0.1 cores over the run, and passed them on. Transactions then took up to 1.4 s,
  with 150 ms in `store_read`, and the p99 of two seconds was 627 and 811 ms, against 118 in the median second. The likely cause is that a follower has not cached the balances that a leader reads. **So with cold data, leaving a leader early can cost more than staying.**
- **A starved coordinator sets the p99 of its own generator,** which may use no other node here. All failures were at generators whose machines lost 1.9 to 2.7 cores. The 33,726 were at two of them, in the first 16 s, when the leases
  were still spread over about 44 nodes from the preload. None failed once the leases had gathered on 21, although one of the two lost over 2 cores again. No run had `--discovery`.
- **The cold cluster never settled,** so its runs show the minutes after an import at full speed, and no steady state. The first began 32 s after the preload. Merges wrote 8 to 12 KB per transfer, and there were 1.9 to 2.7 table reads.
  Nodes that had fallen behind [stored rows twice](#a-large-store), up to 18 GB instead of 10. Placement moved ranges and replicas from the preload on, and had over 220 groups instead of 120 after the third.
  It does not gather leases while it has moves, so 37 to 48 nodes led in the third run, and a transfer took 5.8 frames instead of 4.4. I did not trace why it moved; the inflated sizes are the likely cause, as in [the large store](#a-large-store).
- **The typical transfer** still waits at many steps, none of which has much over a quarter of its time, on machines that are 23 to 58% idle.

### Wrong guesses and mistakes of method

- **That the restarts caused the cold runs' lease moves.** A fourth run on that cluster had no restart, and accounts that were just created. It had a p50 of 45 ms, a p99 of 354, no failure, 162 elections and 150 changes of membership.
  Placement was still moving when it ended, 7 minutes after the preload, and `parakv status` reported 1,338 under-replicated ranges.
- **A cluster that 17f167f2 cannot open** leaves undecided whether the cold figures are a regression, or come from these hosts and the unsettled cluster. The next cold runs should keep version 1, alternate the builds, and wait until
  merges and placement have ended. That would also show whether the slower merges of this release prolong that period.
- The skeleton's first run hung, probably because one starved machine missed its start.

## At the limits

All of these are single runs of commit 96e42872, unless they name another. No check found a violation, and no node stopped by itself.

### The peak

A closed loop for 10 to 12 s, with a generator on every machine and under 1.3 GB per node. That is too short for steady merges.

| Machines | Clients per generator | Transfers/s | CPU per transfer, µs | Stolen cores per machine | Failed |
|--:|---|---|---|---|---|
| 15 | 400, 400, 800 | 123,000; 94,400; 104,600 | 204, 241, 225 | 0.2, 0.4, 0.3 | 0 |
| 60 | 300, 450 | 183,400; 214,100 | 367, 347 | 0.5, 0.6 | 6, 1 |
| 60, a890566a without a profile | 450 | 86,400 | 631 | 0.9 | 7 |
| **15, 6e7ae247** | 450 | 102,700; 102,100; 117,500 | 221, 221, 211 | 0.3, 0.4, 0.3 | 0 |
| **60, 6e7ae247,** on the machines of the second table | 450 | 358,900; 382,800 | 234, 226 | 0.2, 0.2 | 0 |

**At 6e7ae247, the peak grows from 15 to 60 machines at 86% of linear by the means, and at 76% by the worst pair. The target is 80%.** Those 60 machines were selected, and the 15 were not.
96e42872 had 43 to 50% on noisier machines and did not run on the selected ones, so the difference may be the hosts' alone. Two things showed in its runs:

- **Frames.** A transfer took 1.0 frames on 15 machines and 3.4 on 60, because every coordinator has four times as many leaders to divide a batch among. I blamed them for the higher CPU time, but the quieter 60 needed only 6% more than 15.
- **The slowest leader.** In a closed loop, the clients pile up behind it. On 60 machines the mean machine had 1.1 idle cores at the peak. In the worst run, two leaders that lost 2.4 cores
  were the slowest node of 269 of the 300 slowest transactions. The leaseholders then sent 170,000 pushes/s for old locks, two per commit, and placement began to move replicas.

### Faults at 50,000 transfers/s

60 machines, cold, with `--discovery`, in one run of 150 s. No transfer failed or was ambiguous. Seconds without a fault had a p99 of 62 to 897 ms, and mostly about 120.

| Event | p99 of the worst second, ms | Slowest transfer, ms |
|---|--:|--:|
| The kill of a leader; its restart 15 s later | 285; 175 | 463; 317 |
| The kill of a zone; its restart 15 s later | 1,671; 1,343 | **2,687**; 1,999 |
| The kill of a leader that returns with an empty disk | 655 | 860 |

The zone's kill misses the target of 1 s. Of the slowest 1%, 392 of 861 ms were `routing`. The emptied node was ready after 65 s, at 75 MB/s.

**Power loss,** which drops unsynced writes. 15 machines ran `--mixed` at 20,000/s from a sixteenth. One zone lost power for 12 s: no transfer failed, and the worst second had a p99 of 457 ms.
Then two zones lost it, 2 s apart. The cluster served again within a second of the first one's restart. The 87,688 failed and 467 ambiguous transfers all began while no majority ran, or in the second of its return.
The check of 9.4 million keys and 19 audits passed.

**`--mixed` at 50,000/s** on 60 machines. Through the local nodes only, with 1.2 stolen cores per machine, 65,912 transfers failed in 15 s. With `--discovery` at a890566a, none failed in 30 s,
with a p50 of 64 ms and a p99 of 342. At 6e7ae247, on the machines of the second table, a run of 40 s also killed a zone and restarted it 14 s later. No request failed, and the p50 was 29 ms and the p99 285.
The slowest transfer took **1.3 s** at the kill, where the worst second had a p99 of 627 ms, and 181 ms in the 3 s after the restart.

### A large store

Nine machines at commit 9043efcf, with `--memory-bytes` of 2.5 GB, imported 14 GB each. Half of the nine importers had finished after 271 s, and the last after 289 s. That is 50 MB/s per node.

**One node ended with 20 GB, and its disk was full for 76 s.** It was slower than its peers, fell behind their retained log, installed 28 states, and received 8.4 GB of rows.
A stream has every version since the start of the gap, so it repeats what the receiver has applied from the log since. The two copies stay until a merge reaches them, and an idle store merges nothing.
The node's inflated estimate of its ranges also made placement move some away. Two other nodes received 1.2 and 1.4 GB, and the rest nothing.
In the simulation, a follower that missed 0.26 MB receives 4.3 MB.

That was [fixed later](../bugs/replication/catch-up-stores-applied-rows-twice.md).

The same cluster then ran 7,500 transfers/s, the main job's rate per node, for 20 minutes. It had 6 million cold accounts, a read per transfer, statements and repeats, and three generators with `--discovery`.
No request failed, the check passed, and no node exceeded 2.1 GiB. The machines lost only 0.2 cores each. The transfer's p50 was 14.7 ms, its p99 107 and its maximum 747.

| Period | p99 of the median second in each minute, ms | Slowest transfer, ms | Duration |
|---|--:|--:|---|
| The first 4 minutes, with a kill and a restart | 22 to 30 | 195 | |
| The rebuild of an emptied node | 24 to 39 | 295 | 283 s for 14.2 GB, or 50 MB/s. The target is 500 |
| Growth from 9 to 18 nodes | 35 to 98 | 750 | **Unfinished after 12 minutes,** with 62 GB copied |

An even share was 7.7 GB per node. Half of the new nodes held 3 GB after 374 s, and the last after 494 s. In the first 3 minutes only 3 groups changed at a time, each at about 20 MB/s, and most new nodes waited.
The growth showed two more weaknesses, which are measured but not traced:

- **The leases gather before the data has moved.** A cluster of 18 has one leader per triple. So after 4 minutes, three of the old nodes led 90% of the ranges, each with three times its earlier load, and also served the copies.
  The slowest 1% of the whole run spent 123 of 161 ms in or before a leader's loop.
- **The sources' disks fill while data leaves them.** Their stores grew from 14 GB to between 16 and 20, and nodes reported a nearly full disk three times. One had 13.5 GB of live tables in 20 GB of files.
  The likely cause is that a file stays whole while any part of it is in use, and that `garbage_estimate.go` frees excised bytes at only 1 MiB/s. So add nodes well before the disks are full.

### What did not help, and wrong guesses

- **No pacing.** With `--batch-interval=1ms`, the median generator had a p50 of 55 and 42 ms and a p99 of 258 and 233. The default, alternating with it, had 52 and 41, and 300 and 231.
  The 7 ms of pacing became time in the network and in queues, for a quarter more CPU time. In three of these runs one or two starved generators missed the start, so only the medians compare.
- **I took the leaders' long batches for page faults or Go's scheduler.** Samples of each second show that the two slowest leaders of the cold run lost about 2 cores at those times, and their memory hardly grew.
  Execution traces of two cold leaders had one batch above 25 ms in 16 s. A third trace found a real stall of 233 ms: a new leaseholder read the balance of every inherited add from disk, on its loop.
  The long batches at the peak of 15 machines remain unexplained.
- **A starved leader keeps its leases for long.** One lost over a core for 20 s before it counted as slow, at a lag of 145 ms, and accepted leases again 5 s later, still starved. The limit is
  twice the peers' peak lag, which is high when all machines are noisy. I changed nothing, because these hosts cannot resolve the gain of another threshold.
- **`perf` by thread** showed stalls of seconds that were none. The loop's goroutine moves between threads.
- **A mistake of method** cost 10 minutes: a script emptied and restarted some nodes while others of the old cluster still ran, so they joined that cluster.
