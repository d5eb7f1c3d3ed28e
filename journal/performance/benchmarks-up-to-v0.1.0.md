# Benchmarks up to v0.1.0

Release v0.1.0 published these figures, which are from many commits. [docs/benchmarks.md](../../docs/benchmarks.md) has the current ones.

Unless a section says otherwise, the figures come from one 32-core AMD EPYC virtual machine that runs every node and the
load generator, with 20,000 ranges, real syncs, 1 ms of one-way zone delay and default flags. A cell with three values
has three runs. Every run checked its ledger and found no wrong answer. [bench.md](../../docs/reference/bench.md) defines the workload and R, the
time of one consensus round.

Each section names its commit. **Stolen cores** is the mean CPU steal in `/proc/stat`, which raises the p99. The **skeleton** is a lower
bound: a program that only sends the protocol's messages and makes its syncs. It is not in this repository.

## Separate machines

Commit 594ba7e, on virtual machines of 4 cores with one node each, 2.3 to 3.1 ms apart, with no added delay. Their network is a tunnel
that costs about 50 µs of CPU per packet, and in most runs some machine lost over half a core to its host. Each generator runs on its
coordinator's machine, with its share of the rate and of 1,000,000 accounts. The generators' histograms are [merged](../../docs/reference/bench.md#several-machines).

```sh
parakv init --nodes 60 --ranges 20000 ...
parakv bench --zone Z --endpoints LOCAL_NODE --rate 4166 --accounts 83333 --duration 60s --warmup 5s --start-time T --json --histograms
```

### 60 machines

At 50,000 transfers/s from 12 generators, alternating with the skeleton. No transfer failed.

| Program | Transfer p50, ms | Transfer p99, ms |
|---|---|---|
| Default, 60 s | 18.4, 18.0, 17.4 | 37.5, 43.3, 37.8 |
| Skeleton, 60 s, the median of its generators | 12.1, 11.6, 11.6 | 32.4, 32.2, 35.3 |
| `--commit-protocol two-round`, 20 s | 28.6 | 50.5 |
| `init --groups 20000`, 20 s | 26.8 | 59.7 |
| All 60 nodes coordinate, 12 s, an earlier build | 38.5 | 71 |
| `--api grpc`, unary calls to all nodes in turn, 12 s, an earlier build | 38.4 | 65.5 |

**The p99 misses the target of one round trip plus a few milliseconds.** It is 1.1 to 1.3 times the skeleton's, and the hosts' noise is a large part of both.

One run of 10 minutes with `--discovery` killed a node and then a zone, and started each 30 s later. No transfer failed or was
ambiguous. A node's memory reached 1.5 GiB.

| Period | Transfer p99, ms |
|---|---|
| Each 30 s without a fault | 35 to 71 |
| The seconds from the node's kill | 522, 401, 48 |
| The seconds from the zone's kill | 995, 819, 134, 104, 73 |
| The worst second after the restart of the node; of the zone | 62; 416 |

**The slowest transfer took 1.44 s, which misses the target of 1 s.** After the zone's kill and restart, the p99 also needs over 2 s to return to twice its steady value.

### Growth of the peak

`--rate 0 --duration 15s --warmup 12s`, with a generator on every machine. Each row is one run, too short for steady merges.

| Machines | `--clients` | Transfers/s | % of linear | Failed transfers |
|--:|--:|--:|--:|--:|
| 15 | 400 | 99,756 | 100 | 0 |
| 30 | 400 | 153,745 | 77 | 0 |
| 60 | 300 | 231,824 | 58 | 0 |
| 60 | 400 | 229,506 | 58 | 427,717, and 8 ambiguous |
| 60 | 550 | 274,646 | 69 | 2,517,399 |

**The targets of 300,000/s and of 80% are missed.** On 60 machines a node uses 1.2 cores, and the tunnel as much again for 13,000 packets/s.
Above the peak, a few coordinators reject most of their requests, and their clients try again at once.

### 9 machines for 15 minutes

One run at 50,000 transfers/s from 9 generators committed 49,314/s, with a p50 of 70 ms and none ambiguous. **The target of 99.9% in every minute is missed:**
582,529 transfers failed, nearly all at four coordinators. The machines have little spare capacity at this rate: a node uses 1.6 cores, its generator 0.5
and the tunnel 0.8.

| Minute | 1-3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11-12 | 13 | 14 | 15 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Committed, % | 100 | 99.0 | 99.7 | 100 | 97.3 | 100 | 99.5 | 98.1 | 100 | 94.4 | 94.8 | 97.6 |
| Highest node memory, GiB | 1.2 | 1.5 | 1.5 | 1.6 | 1.6 | 1.6 | 1.7 | 1.7 | 2.1 | 2.4 | 2.5 | 2.6 |

Memory rises in steps with the [key filter](../../docs/design/storage.md#memory), which reached 0.5 GiB for 12 GB of data.

### Large data

Three machines of 8 cores and 32 GiB ran a closed loop of 1,000 clients each, without memory flags. They committed 47,300/s in the first minute, up to 3 GB
per node, and 48,300/s in the sixth, from 13 to 15 GB. That meets the target of 80%, but the page cache held the whole store.
The disks filled at 17 GB, and the nodes then refused writes, which the ledger check reported as its only violations. **No larger store was run:** 100 GB per node is only
[estimated](../storage/rolling-merges.md), at 0.55 cores of background work for 16,700 transfers/s per node.

These figures are from single runs of stores whose data and memory are divided by 64 to 512. Each kind of read runs alone.
Run `go test ./internal/storage/mvcc -run '^$' -timeout 30m` with `-bench LargeStoreReads -benchtime 2000x` or `-bench LargeStoreWrites -benchtime 1x`.

| Figure | Kind | 100 GB, 16 GiB | 1 TB, 32 GiB |
|---|---|--:|--:|
| Reads for a dormant balance; for a busy one | Scaled | 1.1; 0.3 | 2.5; 0.04 |
| For an absent key | Scaled | Below 0.01 | 0.05 |
| For a statement of 20 rows, in parallel. **The target of 8 is missed** | Scaled | 9.5 | 15.6 |
| Write amplification | Scaled | 4.8 | 7.0 |
| Seconds from a restart to the key filter, on four threads. **The targets of 5 and 15 are missed** | Extrapolated | 8 | 62 |

`-bench KeyFilterRestart/100GB -benchtime 1x` loads a real filter of that size, 3.7 GB, with the longest key log that can follow it: 8.4 and 8.9 s on four shared cores, and 4.5 s on 32 quiet ones.

**Cold accounts (real).** Three nodes on a quiet machine of 32 cores, with an R of 2.7 ms. No transfer failed, and every finished check passed.

```sh
parakv bench --local --nodes 3 --ranges 60 --skew 0 --rate 2500 --duration 10s --statements-per-transfer 0.04 \
  --warmup 8s --cold --preload-bytes 800000000 --node-flag=--memory-bytes=268435456   # hot: --warmup 2s instead of this line
```

| Accounts | Runs | Transfer p50; p99, ms | Statement p99, ms | Table reads per transfer |
|---|---|---|---|---|
| Hot | 3 | 3.1 to 3.2; 6.9 to 7.7 | 14 to 16 | 0.1 |
| Cold, 0.95 GB per node | 1. Two others were ended at a time limit of 72 s, without a report | 3.8; 7.4 | 16 | 2.9 |

**Restart and rebuild (real).** `go test ./internal/harness/endtoend -run '^$' -timeout 1h -bench Rebuild -benchtime 1x` kills one of three nodes under load, and then empties another.
Each time runs from the start of the process to a healthy cluster. The nodes share one disk. These are single runs, in which no transfer failed and the ledger was right.

| Machine and flags | Tables per node | Restart | Rebuild | Transfer p99 before; during the rebuild |
|---|--:|--:|--:|--:|
| 32 quiet cores, `-rebuild-bytes 3000000000` | 3.7 GB | 1.7 s | 8.8 s, or 423 MB/s. **The target is 500** | 8.8; **38 ms** |
| 5 cores of a busy machine, `-rebuild-bytes 4600000000 -rate 300 -rebuild-cold -rebuild-load-duration 20m -rebuild-node-flags '--memory-bytes=939524096 --memtable-bytes=7340032'` | 5.2 GB, with the shape of 95 GB | 1.5 s | 94 s, or 55 MB/s | 30; 31 ms |

At 423 MB/s, 100 GB would take 4 minutes (extrapolated). In the second run a node took up to 850 MB, and in an earlier one 1.2 GB, so **a `--memory-bytes` that small can be exceeded.**

## One machine

### The main job

`parakv bench --local --nodes 9 --rate 50000 --duration 130s --json`, on disk. No transfer or read failed, and no check found a violation. Each run wrote 60 GiB.
The vCPU wait is the total time that the machine's 32 cores waited for the host in a run of about 150 s, so the host was quiet after the first run.

| Run | Commit | R, ms | p50, ms | p99, ms | p99.9, ms | Maximum, ms | Fresh read p50, ms | CPU per transfer, µs | vCPU wait, s |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | cead745a | 2.7 | 5.5 | 22.3 | 44 | 71 | 3.8 | 416 | 46.53 |
| 2 | e1a25585 | 2.6 | 4.8 | **14.7** | 51 | 148 | 3.2 | 419 | 2.26 |
| 3 | cead745a | 2.5 | 4.9 | 45.7 | 306 | 389 | 3.5 | 413 | 0.85 |
| 4 | e1a25585 | 2.5 | 4.7 | **15.5** | 31 | 104 | 3.2 | 417 | 1.50 |
| 5 | cead745a | 2.5 | 4.8 | 23.0 | 58 | 93 | 3.4 | 412 | 0.51 |
| 6 | e1a25585 | 2.6 | 4.6 | **15.9** | 76 | 194 | 3.1 | 416 | 0.94 |

**The p99 of 15 to 16 ms misses the target of 6.5 ms,** and the p99.9 shows no gain. The syncs are 8 to 9 ms of the p99, because the shared disk has [slow phases](../performance/long-run-tail.md).
The target is for runs of 3 minutes, which e1a25585 has not had. At 74656921 those had 36 to 45 ms, so a longer run may be slower.

#### Short runs

```sh
parakv bench --local --nodes N --rate RATE --warmup 2500ms --duration 10s [--memory-backed]
```

Commit f6d4a544 alternated with cead745a. The memory-backed runs have no durability, and only show the software's share. The runs are too short for steady merges, and for a node's
garbage collection, so they understate the p99. **The host was contended.** A pass through the four settings took 72 to 85 s, with a vCPU wait of 53, 193 and 292 s for f6d4a544, and
of 45, 8 and 369 s for cead745a. Only the first passes had similar conditions.

| Setting | Commit | R, ms | p50, ms | p99, ms | CPU per transfer, µs | Stolen cores |
|---|---|---|---|---|---|---|
| 9 nodes, memory-backed, 50,000/s | f6d4a544 | 2.3, 2.3, 2.3 | 4.3, 4.0, 5.0 | **8.5, 7.3, 549** | 407, 407, 365 | 1.1, 0.1, 2.9 |
| | cead745a | 2.3, 2.3, 2.7 | 4.4, 4.4, 24.8 | 11.1, 8.3, 805 | 411, 411, 359 | 0.2, 0.1, 3.6 |
| 60 nodes, memory-backed, 50,000/s | f6d4a544 | 2.4, 2.4, 2.3 | 9.6, 9.2, 21.1 | **22.0, 22.0, 925** | 466, 478, 404 | 0.9, 0.7, 4.3 |
| | cead745a | 2.4, 2.3, 2.3 | 13.6, 10.8, 76.0 | 514, 26.7, 1,079 | 492, 490, 426 | 0.5, 0.1, 5.0 |
| 60 nodes on disk, 50,000/s | f6d4a544 | 2.7, 2.8, 2.6 | 15.8, 63.8, 42.8 | **34.9, 984, 1,041** | 454, 428, 395 | 0.4, 4.0, 3.4 |
| | cead745a | 2.8, 2.7, 6.3 | 22.5, 17.3, 247 | 56.1, 39.8, 1,341 | 467, 481, 456 | 0.7, 0.1, 4.4 |
| 9 nodes on disk, `--rate 0` | f6d4a544 | 2.6, 2.5, 2.6 | 17.8, 17.6, 17.7 | 34.8, 133, 108 | 184, 213, 208 | 0.5, 4.5, 3.8 |
| | cead745a | 2.7, 2.6, 2.6 | 21.9, 20.0, 21.6 | 42.0, 41.7, 150 | 220, 206, 242 | 0.9, 0.1, 4.2 |

- The peak, with `--rate 0`, is **123,600, 87,900 and 95,100 transfers/s**, against 100,800, 109,200 and 80,300 for cead745a.
- **Every target is missed.** Those for the p99 are R + 3 ms, R + 10 ms and 19 ms, in the order of the table. Those for the peak are 200,000/s and 110 µs.
- **With 3 or more stolen cores, the p99 at 50,000/s is 0.5 to 1.3 s.** No transfer failed at f6d4a544. At cead745a, 424 failed in the third memory-backed run of 60 nodes.

The lower rates are from commit 1ed24436, memory-backed, in runs of 3 s. None failed a transfer.

| Setting | p50 / p99 without stolen cores, ms | With 5 to 6 stolen cores | p99 of a third run, on a contended host | Target p99 |
|---|---|---|---|---|
| 60 nodes, 10,000/s | 4.5 / **7.8** | 13.1 / 29.0 | 26 | R + 4 |
| 24 nodes, 20,000/s | 3.5 / **6.3** | 6.6 / 14.6 | 15 | R + 3 |

Both targets are missed, and spare cores buy that latency: 60 nodes at 10,000/s use 23 cores.

### Longer runs

Nine nodes unless stated. Each row is one run. The disk is shared by all nodes, and alternates every 20 s between about 1,050 and
560 MiB/s, probably because its host throttles it. At 50,000 transfers/s, the nodes write 440 to 620 MiB/s.

| Flags of `parakv bench --local` | Commit | Result |
|---|---|---|
| `--rate 50000 --duration 300s --history-retention 1m --outcome-retention 1m` | 89d8f9a | None failed. p99 16.7 ms, with an R of 2.8 ms |
| The same while the host took up to 12% of the CPU time | db3588a | None failed. p99 109 ms, with an R of 3.9 ms |
| The same beside several compilers from second 209 | dec039d | **926,629 failed** in 36 s, none ambiguous. It then recovered |
| `--nodes 60 --rate 50000 --duration 60s` | 89d8f9a | None failed. p99 44 ms, with an R of 2.8 ms |
| The same while the host took up to 11 and 29%, two runs | db3588a | **27,509** and 0 failed, none ambiguous. p99 2,169 and 184 ms |
| `--rate 50000 --duration 30s --fee-accounts 1` | 89d8f9a | None failed. p99 9.0 ms, with an R of 2.7 ms |
| `--rate 0 --warmup 120s --duration 60s` | 594ba7e | 66,272 transfers/s, p50 27 ms, p99 87 ms, with 0.82 stolen cores |

- **These p99 figures miss the target of R plus a few milliseconds.**
- **Earlier builds failed transfers in two of four such runs of 5 minutes,** once with 12,542 ambiguous commits, on a noisier machine.
- **The sustained peak misses the target of 110,000/s.** It follows the disk: 53,000 to 106,000/s in each 10 s.

### Fresh reads

Commit 9db25118: `parakv bench --local --nodes 9 --accounts 300000 --warmup 2s` for 5 to 8 s, with an R of 2.5 to 2.9 ms. The target is a p50 of R + 1 ms.

| Flags | Read p50, ms | Read p99, ms |
|---|---|---|
| `--rate 5000 --reads-per-transfer 0.5` | 2.5, 2.5, 2.4 | 6.3, 6.3, 5.9 |
| `--rate 5000 --reads-per-transfer 20 --skew 0` | 3.0, 2.9, 2.7 | 8.3, 8.6, 6.4 |
| `--rate 50000` at 1ed24436, with 0, 4.7 and 10 stolen cores | 3.2, **7.6, 1,303** | 10.0, 67, the timeout |

### An account near zero

Commit 9db25118: `go test ./internal/harness/endtoend -run '^$' -bench AccountNearZero/rate=2000 -benchtime 1x` sends 2,000 transfers/s for 5 s to one account
that starts at zero, on 9 nodes. None failed, and the final balance was right. The target is a debit's p99 below 50 ms.

| Credits | Amounts | Debit p50, ms | Debit p99, ms | Credit p99, ms |
|---|---|---|---|---|
| 40% | Equal | 7.0, 6.8, 6.4 | 17.2, 16.9, 17.5 | 10.4, 10.1, 10.3 |
| 40% | 1 to 100 | 5.4, 5.5, 5.3 | 14.3, 15.0, 14.9 | 8.7, 9.4, 8.9 |
| 50% | 1 to 100 | 3.8, 3.7, 3.8 | 9.0, 5.3, 9.0 | 5.2, 5.1, 4.9 |

### Change feed and returned balances

`parakv bench --local --warmup 2s` on 9 nodes, at 2d050f7, alternating. The rows with `--feed` or `--return-balances` also had the 128-bit adds. R was 2.5 to 2.7 ms, and no transfer failed.

| Flags | Transfer p50, ms | Transfer p99, ms | Other results |
|---|---|---|---|
| `--rate 50000 --duration 8s` | 8.2, 5.1, 5.0 | 504, 12.0, 14.1 | 421, 411, 410 µs of CPU per transfer |
| The same with `--feed` | 6.9, 5.8, 5.8 | 26.7, 20.4, 23.2 | 459, 458, 459 µs. Lag p50 92, 84, 83 ms; p99 136, 135, 140 ms |
| `--rate 50000 --duration 18s --feed --feed-delay 10s` | 7.5, 6.0, 5.7 | 299, 58, 49 | Catch-up at 78,000, 97,000, 110,000 transfers/s |
| `--rate 50000 --duration 8s --return-balances` | 8.7, 8.2, 7.8 | 23.1, 21.0, 18.6 | No unknown balance, also below |
| `--rate 10000 --duration 4s --accounts 2` | 4.0, 4.0, 3.7 | 6.1, 6.7, 6.3 | |
| The same with `--return-balances` | 6.5, 6.4, 6.1 | 9.7, 9.4, 9.4 | |
| `--rate 10000 --duration 4s --accounts 10000 --skew 4` | 3.9, 4.0, 3.8 | 6.5, 7.3, 6.6 | One account is the source of 92% |
| The same with `--return-balances` | 6.4, 6.3, 6.0 | 9.5, 9.4, 9.0 | |

The feed's lag meets its target of 250 ms. **Its cost misses the target of 20% on the transfers' p99, and its catch-up reached twice the write rate in one run of three.**
The feed has since [spread its reads](../clients/change-feed.md), which is not measured at this rate. Neither is a consumer that is minutes behind.

### Continuous backup and standby

```sh
go test ./internal/harness/endtoend -run '^$' -bench ContinuousBackup/CASE -benchtime 1x -rate 50000 -phase-seconds 8 -standby-nodes N
```

9 nodes at c9aff9f, with the backup in a directory on their disk, and no snapshot in progress. The first run of `none` and of `backup` lost most of a core to its host.

| Case | Transfer p50, ms | Transfer p99, ms | Nodes' CPU per transfer, µs | Oldest recovery point, s |
|---|---|---|---|---|
| `none` | 11.4, 4.7, 4.9 | 577, 11.1, 11.9 | 423, 409, 409 | |
| `recording` of the feed, without a reader | 4.6, 4.7 | 11.2, 11.1 | 416, 420 | |
| `backup`, whose process takes another 15 to 18 µs | 10.3, 5.2, 6.0 | 53.9, 27.8, 37.7 | 447, 449, 454 | 0.5, 0.5, 0.5 |

**The recovery point meets its target of 5 s. The p99 misses its target of 25% more: it is 2.5 to 3.2 times as high.**

In the case `standby`, both clusters share the machine, and all nodes of the primary are killed under the load. Each row is one run, after which the standby equalled the primary's snapshot in 4.2 million rows.

| Nodes of the standby | Its longest lag and that at the end, s | From the kill to its first write, s (target 30) | Commits lost, s (target 5) |
|---|---|---|---|
| 3 | 4.3, 1.9 | 1.5 | 0.4 |
| 9 | 3.0, 0.5 | 4.7 | 0.1 |

### Bulk work

```sh
parakv bench --local --memory-backed --nodes 9 --rate 50000 --warmup 3s --duration 7s FLAGS
```

Commit 751874d6 against its parent without [the rule for bulk work](../../docs/guide/bulk-work.md). **Each figure is one short run, on a contended host** whose cores waited 3 to 42 s per
group of runs. No transfer failed in them. Later commits pause less at low rates and give the generator more processors, and were not measured.

| Flags | Before: p50 / p99, ms | After | Target p99 |
|---|---|---|---|
| None | 5.3 / 285, a stall | 4.5 / 9.2 and 4.1 / 8.4 | |
| `--scans 4` | 10.8 / 42.8, with 2,149,000 rows/s | 4.5 / **16.6**, with 155,000 rows/s | 1.5 times the plain one |
| `--mixed` | 7.5 / 67.6 | 7.7 / **49.6** | The same |
| `--mixed --audit=false` | | 6.0 / 23.9 | |
| `--reads-per-transfer 1` | | 4.7 / 9.8 | |
| `--feed` | 4.7 / 20.4, with a lag p99 of 111 ms | 4.5 / **15.2**, with 107 ms | 1.2 times |

**All three targets are missed.** With `--mixed`, 36 of the 50 ms are the generator's own delay, the client's receiver and the path between client and node.

### Faults under load

```sh
go test ./internal/harness/endtoend -run '^$' -bench Faults/CASE -benchtime 1x -timeout 1h -rate 50000 -nodes N
```

The targets are no failure, and twice the steady p99 within 2 s. A transfer may take 250 ms after an exit, 700 ms after a pause or a partition, and otherwise 1 s.
Each figure is one run. Those at bfe64c5f had phases of 4 s on a noisy host, and their failure counts were not recorded. `zone-cut-off` ran only on 6 nodes at 2,000/s at 698f5d3f, where the slowest transfer took 430 ms.

| Case | Nodes | Commit | Failed; ambiguous | Slowest transfer, ms | Recovery, s |
|---|--:|---|--:|--:|--:|
| `leader-killed`: the kill; the restart | 60 | 698f5d3f | 0; 0 | 215; 154 | 1; 1 |
| The same | 9 | bfe64c5f | | 159; 32 | 1; 0 |
| `leader-paused`: the pause; its end | 60 | bfe64c5f | | 389; 100 | **3**; 0 |
| The same | 9 | bfe64c5f | | 179; 22 | 1; 0 |
| `zone-killed`: the kill; the restart | 60 | bfe64c5f | | **305; 586** | 1; **4 or more** |
| `zone-paused`: the pause; its end | 60 | bfe64c5f | | 565; 272 | 1; 1 |
| `leader-stopped`: SIGTERM; the restart, on a noisy host | 9 | 1d561c6e | 0; 0 | 45; 74 | 0; 0 |
| `leader-slow` | 9 | fdeddc3, eeabfdf | 0; 0 | **3,949, 3,162** | **6** at fdeddc3 |
| `slow-syncs` | 9 | fdeddc3 | 0; 0 | 500 | **7** |
| `all-paused` for 1 s | 9 | fdeddc3 | 0; 0 | 2,163 | 2 |
| `rolling-restart` | 9 | fdeddc3 | 0; 0 | 121 | |

Linux takes 90 ms, plus about 55 ms per GB of a killed node's memory, to close its connections, so the kill of a large node costs about as much as `leader-paused`. The restart of 20 nodes saturates the shared cores, and on a noisy host it made transfers time out. [Separate machines](#60-machines) pass it.

| Command | Commit | Result |
|---|---|---|
| `parakv chaos --scenario coordinator-crash --nodes 60 --ranges 20000 --rate 50000 --duration 4s --readers 500` | bfe64c5f | In four consecutive runs, no request failed. The longest read took 360, 417, 349 and 340 ms, against a target of 700. The load needs 28 of the 32 cores, so a noisy host is saturated before the crash |
| `parakv chaos --scenario large-transaction --nodes 60` | 40d8b47 | 500 writes and their commit in one burst take **2.08** times as long as 12 when idle, and 1.85 times under load; the target is 2. Other transfers' p99 rises by 30% |
| `-bench Growth -rate 25000`, 9 to 18 nodes | d0dfc9cb | No failure. **The p99 rises 3.8 times,** from 9.9 to 37 ms; the target is 2. With 18 nodes on these cores it [stays at about 20 ms](../replication/copies-as-blocks.md#growth) after the last move |
| The same with `-rate 50000` | 40d8b47 | **112,853 transfers failed** |
| `-bench RollingUpgrade -rate 20000`: 9 nodes roll forward, back and forward, and finalize | 16f370d | In three runs, none failed or was ambiguous. The slowest transfer took 80, 55 and 41 ms; the target is 250 |
| `parakv chaos --scenario overload`: three times the peak | eeabfdf | 72, 87 and 93% of the peak commit, against a target of 90%. With 1 s timeouts, 73, 84 and 76% do, and **2,619, 39 and 811 commits are ambiguous** |

## Earlier figures

The next two sections are from commit 98d1d2f, and **all later ones from release 9d3c639**. They were not repeated on the current commit path and store.

## Variants

```sh
parakv bench --local --rate 50000 --duration 10s FLAGS
```

| Flags | R, ms | Transfer p50, ms | Transfer p99, ms | Stolen cores |
|---|---|---|---|---|
| `--zone-delay 2ms` | 4.5 to 4.6 | 8.5, 6.7, 6.9 | 20.0, 13.2, 13.6 | 1.02, 0.01, 0.07 |
| `--fee-accounts 1` | 2.5 to 2.6 | 5.2, 4.7, 4.8 | 12.3, 10.9, 10.7 | 0.36, 0.03, 0.03 |
| `--tls` | 2.5 to 2.6 | 4.9, 4.9, 4.7 | 11.7, 10.9, 10.9 | 0.05, 0.04, 0.01 |
| `--audit` | 2.5 to 2.6 | 5.1, 5.8, 4.9 | 14.9, 17.2, 11.9 | 0.03, 0.37, 0.01 |
| `--api interactive --skew 0` | 2.5 | 9.3, 10.0, 8.5 | 25.4, 27.0, 20.7 | 0.02, 0.10, 0.00 |
| The commit call of those runs | | 5.6, 6.1, 5.1 | 15.9, 17.3, 13.8 | |
| `--commit-protocol two-round` | 2.5 | 10.1, 10.3, 10.0 | 24.1, 18.6, 19.1 | 0.01, 0.02, 0.00 |

No transfer failed. **Every variant misses R + 3 ms.** Without flags, 60-second runs of that commit had a p50 of 4.5 ms
and a p99 of 8.6 to 9.4 ms. A run's first 10 s are among its slowest, so the difference overstates the cost of a flag.

## At 200 transfers/s

```sh
parakv bench --local --rate 200 --skew 0 --duration 10s FLAGS
```

| Flags | R, ms | Commit p50, ms | Commit p99, ms | Target |
|---|---|---|---|---|
| None | 2.44, 2.55, 2.49 | 3.01, 3.12, 3.04 | 5.1, 4.8, 5.3 | p50 within R + 0.6 ms: met |
| `--zone-delay 20ms --accounts 200000` | 40.7, 40.8, 40.7 | 41.1, 41.2, 41.1 | 42.9, 43.6, 42.8 | p99 within 44 ms: met |

No CPU was stolen. The nodes use about 10 cores at this rate, because their event loops spin.

## Against PostgreSQL on 12 cores

```sh
taskset -c 0-11 parakv cluster start --directory ./cluster --nodes 3
taskset -c 12-15 parakv bench --endpoints $ENDPOINTS --accounts 100000 --reads-per-transfer 0 --rate 0 --duration 10s FLAGS
```

| Flags | parakv, transfers/s | PostgreSQL, transfers/s | Ratio of medians | Target |
|---|---|---|---|---|
| `--skew 0` | 54,649, 50,876, 54,847 | 15,629, 16,755, 17,435 | 3.3 | 2: met |
| Default skew | 54,433, 51,206, 50,621 | 1,747, 1,664, 1,783 | 29 | 15: met |
| `--skew 0 --fee-accounts 1` | 52,181, 48,636, 45,701 | 290, 292, 285 | 168 | 100: met |

Without skew, a transfer costs parakv 146, 154 and 145 µs of CPU, and PostgreSQL 616, 579 and 554 µs. No CPU was stolen
from parakv's runs. At 200 transfers/s, PostgreSQL's commit p50 is 5.7 ms; that of 9 parakv nodes on
32 cores is 3.6 ms, which **misses the target of half**.

PostgreSQL 18.6 ran on another machine of the same type, so the two systems did not alternate. A primary and two standbys
shared 12 cores, and each commit waited for the primary's sync and either standby's (`synchronous_standby_names = 'ANY 1'`).
A proxy added 1 ms each way between zones; it and the generator had two further cores each. A transfer is one call of a
stored function at READ COMMITTED, which locks the two accounts in order and writes an idempotency key, both balances and 1
to 9 rows of 100 bytes. A third of the clients were in each zone, a sweep of short runs chose their number, and the balances
and row counts were checked afterwards. That generator is not in this repository. PostgreSQL commits to one log, and a busy
row stays locked during replication, whereas parakv's `Add` operations on one key overlap.

## Start and idle cost

One run each; CPU and memory are read from `/proc` over 10 idle seconds.

| Flags of `cluster start` | Ready after, s | Cores, all nodes | Highest node memory, MB |
|---|---|---|---|
| `--nodes 60` | 1.0 | 1.49 | 78 |
| `--nodes 60 --groups 20000` | 1.1 | 1.54 | 107 |

`parakv demo` takes 14.5 s on a 2-core machine.

## Faults at 300 transfers/s

```sh
parakv chaos --nodes 60 --ranges 20000 --rate 300 --duration 5s --scenario SCENARIO
```

Each cell is one run. [chaos.md](../../docs/reference/chaos.md) defines the scenarios and figures.

| Scenario | Figure | Default groups | `--groups 20000` |
|---|---|---|---|
| `coordinator-crash --failure kill --readers 500` | Stranded transactions | 3,071 | 3,072 |
| | Longest read, ms | 517 | 493 |
| | Recoveries per transaction | 1.00 | 1.00 |
| | Recovery messages | 47,650 | 50,005 |
| `coordinator-crash --failure kill --readers 50` | Recovery messages | 48,693 | 48,220 |
| `coordinator-crash --failure pause --readers 500` | Longest read, ms | 497 | 587 |
| `large-transaction` | Commit after 500 and after 12 pipelined writes, ms | 7.5, 4.2 | 7.3, 4.1 |
| | The same when the writes and the commit are sent in one burst, ms | 14.1, 5.5 | 16.9, 5.7 |
| | Recovery frames per phase and direction, for 58 nodes | 58 | 58 to 59 |
| `zone-outage` with `kill`, `pause`, `partition` | Time until service resumes, ms | 488, 744, 505 | 452, 745, 495 |
| `majority-loss` of a data group, of the system group | Failed requests to healthy ranges | 0, 0 | 0, 0 |
| `disk-loss` | Time to rebuild the replicas, s | 1.1 | 6.7 |
| `clock-skew` | Highest error of cluster time with offsets up to a year, ms | 12 | 86 |

The last three scenarios ran in both layouts at once on the same machine.

Power loss, in one run of 9 nodes on three machines: a cluster that started with one range lost the power of one zone, and
twice of all zones, while it split into 75 ranges at 4,000 transfers/s. All 237,438 committed transfers were present.

## Handover

The timings in this section are from a machine that other load saturated, so they are noisy and several times their quiet values.

| Figure | Value | Command |
|---|---|---|
| A commit that arrives as its range freezes, in virtual time | 6.5 round trips | `go test ./internal/harness/simulation/hazards -run FreezeLasts -v` |
| Freeze while one range spreads over 9 nodes at 3,000 transfers/s | Mean 48 ms, which is 6.4 R. 46 handovers, no failed transfer | `parakv cluster start --ranges 1`, `parakv bench --rate 3000 --duration 50s --accounts 200000`, and the stage `handover_freeze` in `/metrics` |
| One split in a directory of 100,000 ranges and 150 nodes | 87 bytes instead of 1.0 MB, and 4.5 ms of each node's control loop | `go test ./internal/cluster/directory -run none -bench Large` |

## Placement

Each command is `go test ./internal/harness/endtoend -run '^$' -timeout 0 -bench NAME`, with `-rate` for the load, and fails if it
misses its bound. The machine had other load during `SpreadFromOneRange`.

| Name | Measurement | Bound | Result |
|---|---|---|---|
| `KeyLayouts` | Peak transfers/s with `sequential` audit keys; with `spread`, alternating | 80% | **Missed, 63%:** 47,376, 48,081, 49,414; 76,231, 74,300, 75,854 |
| `SpreadFromOneRange` | 9 nodes and one range at 2,000 transfers/s without skew | | 91 ranges after 37 s, two leases per node, and load within 13% of even |
| `Scale` | Idle CPU time per node: 60 nodes with 20,000 ranges; 150 with 100,000 | twice | 41; 37 ms/s, with 63; 137 MiB resident. Ready after 1.0; 2.9 s. Both served 1,000 transfers/s without a failure |

Ascending keys put half of the writes on one group, whose event loop is then the limit.

In virtual time, which counts only the waits of the protocol, growing from 9 to 18 nodes takes 21 s and fails no batch. The
p99 of 8-key batches is 8.1 ms before, 9.0 ms during the growth, and 10.2 ms in its worst 10 seconds:
`go test ./internal/harness/simulation -run '^$' -bench GrowthInVirtualTime -benchtime 1x`.

## Monitoring

A commit records nothing for hot keys or old locks. While `parakv status` and a scrape of every node ran back to back,
they took 0.1 to 0.3% of one node's CPU samples in three 8-second profiles, not counting gRPC and HTTP. Alternating runs
differ by less than their noise:

| Monitoring | Node CPU per transfer, µs |
|---|---|
| None | 1,404, 1,407, 1,315 |
| Back to back | 1,453, 1,414, 1,260 |

These are 3 local nodes on 24 cores that other load shared, with 2,000 ranges, under
`parakv bench --endpoints $ENDPOINTS --rate 5000 --accounts 50000 --json`, beside
`while parakv status --endpoints $ENDPOINTS; do :; done`.

## Bulk commands

```sh
go test ./internal/harness/endtoend -run '^$' -bench Bulk -benchtime 1x
```

Each [command](../../docs/guide/backup.md) moves 1,000 MB of random rows with 20-byte keys, on 9 nodes with 20,000 ranges. These are two runs
on a quiet machine after 45 s of warm-up load, each with 0.1 cores stolen.

| Command | 120-byte rows, MB/s | 1,020-byte rows | 16,020-byte rows | CPU per 120-byte row on the nodes, µs | Command's peak memory, MiB |
|---|---|---|---|---|---|
| `backup` | 268, 265 | 355, 364 | 359, 361 | 3.9, 3.8 | 520 |
| `export` | 250, 255 | 333, 328 | 423, 403 | 3.2, 3.1 | 133 |
| `import` | 173, 184 | 293, 274 | 297, 267 | 9.9, 9.5 | 467 |
| `restore`, with both checks | 109, 101 | 153, 141 | 167, 161 | 12.4, 12.0 | 407 |

Those runs had `--parallelism 16`. The memory column and this paragraph cover the two smaller row sizes. No election started. The slowest transfer of another
client took 86 ms during an import and 109 ms during a backup.

**An import of 120-byte rows misses the target of 200 MB/s.** Larger rows meet it, but part of the data is still in the write
buffers at the end. The nodes share one disk of 1,900 to 3,000 MB/s, and write each row to three logs and three stores.
[bulk-path.md](../backup/bulk-path.md) has the calculation, and the latency of transfers beside these commands.

### Backup and restore

```sh
go test ./internal/harness/endtoend -run '^$' -bench Backup -benchtime 1x    # PARAKV_TEST_WEED selects a real S3 server
```

That benchmark runs the commands that were timed here from a shell: 1,000 MB of 120-byte rows, on 9 nodes with 20,000 ranges and 32 cores. The S3 server
was SeaweedFS on the same machine. These are three runs each, in MB/s, on another machine than the table above.

| Processes | `--parallelism` | Location | `backup` | `restore` |
|--:|--:|---|---|---|
| 1 | 16 | Directory | 182, 194, 197 | 66, 70, 83 |
| 1 | 16 | S3 | 196, 196, 194 | 67, 67, 63 |
| 1 | 48 | Directory | 370, 409, 423 | Not measured |
| 4 | 16 | Directory | 467, 488, 462 | 98, 102, 99 |

1 MB takes 0.4 s to back up and 1.3 s to restore. **A restore misses the target of 400 MB/s.** At 100 MB/s the nodes write about 1,000 MB/s to their shared
disk; see [backup-to-object-storage.md](../backup/backup-to-object-storage.md#speed).

## Expiry

Three nodes and the generator share two cores of a busy virtual machine, so only CPU time and sizes are meaningful.

```sh
parakv bench --local --nodes 3 --history-retention 6s --node-flag=--memory-bytes=536870912 --accounts 100000 --rate 5000 \
  --warmup 16s --duration 15s --timeout 3s --expire-tables request --expire-after 6s   # 1000h expires nothing
```

| Case | Result |
|---|---|
| CPU per transfer without and with [expiry](../../docs/guide/expiry.md) of the idempotency keys, three alternating runs | 282, 294, 293 µs and 318, 309, 328 µs: 8% more in the median, and 5 to 13% by pair |
| `delete-span` of 0, 100 and 2 million rows of 66 bytes, with its count | 32 ms, 39 ms, and 7.5 to 8.2 s. That is 6 µs of CPU per row on all nodes |
| The count alone, of 2 million rows | 0.7 s |
| `scan --limit 1` over those deleted rows | 1.1 s, and then 25 to 32 ms |

Two runs of 20 minutes used six nodes with `--memory-bytes` of 512 MiB and retentions of 20 s, in which all new rows expire after 30 s. A second client wrote batches of eight time-ordered rows of 2 KB,
up to 50 per second, under such a rule. Each cell has the extremes of all nodes from minute 5 to 10, and then from minute 15 on. Neither run had a violation.

| Load | `--max-range-bytes` | Ranges beyond the initial 20,000 | Merges | Data directory, MiB | Memory, MB |
|---|---|---|--:|---|---|
| 4,000 transfers/s on three saturated cores, of which 3,500 committed and the others timed out | 8 MiB | 75 to 78, then 86 to 89 | 24 | 131 to 293, then 182 to 324 | 421 to 533, then 487 to 554 |
| 500 transfers/s on one core, without a failure | 4 MiB | 32 to 43, then 38 to 44 | 172 | 54 to 124, then 65 to 140 | 267 to 331, then 291 to 343 |

Expiry has not been measured in a steady state at 25,000 transfers/s or more.
Nine nodes on 32 cores whose keys all start in one range carried 40,000/s with expiry after 16 to 24 s, and no transfer failed from 26 to 38 s, in three runs.

## Data larger than memory

One run on three virtual machines of 8 cores, where other programs held all but 3.7 GB of the memory. `parakv import` loaded random rows of 120 bytes.

| Data per node | 1.3 GB | 15.3 GB |
|---|--:|--:|
| Peak transfers/s, over 20 s | 22,300 | 18,400 |
| From a start after `kill -9`, with an empty page cache, until ready, s | 3.9 | 2.1 |

The hosts may have cached the virtual disks, so a real disk read can be slower.

## Clients

One process of each client commits four-key transfers between 5,000 skewed accounts in a closed loop. Three nodes have 16 ranges, real syncs and 1 ms of one-way zone delay.
The nodes and the client **shared five cores of a busy Xeon machine**, so the figures compare the clients, and are not those of a quiet machine. Each cell has three runs.

| Client | p50 of one caller, ms | p99, ms | Transfers/s, 32 callers | Transfers/s, 256 callers | Rate with a node paused | Longest call then, ms |
|---|---|---|---|---|---|---|
| Go | 3.5 / 3.4 / 4.2 | 14 / 9 / 19 | 5,055 / 5,651 / 4,317 | 15,563 / 15,540 / 14,051 | 117 / 102 / 105% | 161 / 138 / 158 |
| TypeScript | 5.2 / 4.9 / 6.6 | 17 / 15 / 24 | 1,653 / 1,811 / 1,427 | 1,799 / 2,360 / 1,912 | 98 / 93 / 104% | 876 / 894 / 855 |
| Python | 4.5 / 7.2 / 4.6 | 16 / 41 / 23 | 1,236 / 1,198 / 1,026 | 1,108 / 1,132 / 1,273 | 101 / 114 / 107% | 888 / 841 / 884 |

Each phase lasts 4 s. The paused one has 32 callers for 8 s from the pause on, so it includes the failover; the paused node frees CPU time, which allows rates above 100%.
More callers add little to a TypeScript or Python process, so run more processes for a higher rate.

```sh
export CI_WORK_DIRECTORY=$(mktemp -d)
.ci/checks/typescript.sh && .ci/checks/python.sh && .ci/tests/clients-test.sh -run '^$' -bench . -benchtime 1x
```

## Other operations

```sh
go test ./internal/harness/endtoend -run '^$' -bench Operations -benchtime 100ms
```

The benchmark starts 9 node processes with 20,000 ranges and 1 ms of zone delay, once with the default 18 groups and
once with 20,000. It makes one call at a time through one node and checks the answers. A pattern such as
`-bench 'Operations/groups=default/^get-100$/grpc'` selects one cell.

The figures are milliseconds per call, from one run on 28 cores of a 32-core AMD EPYC virtual machine, while a test suite
ran on two others. A figure above 100 ms is a single call, so it varies between runs, by a factor of two or more for large writes.

- **Go** is the client on the direct stream, **gRPC** is unary calls or `Transact`, and **CLI** is one process per call
  with `--encoding hex`. A blank cell is a feature that the interface lacks.
- **Stall** is the slowest transfer of another client during the calls, through any interface. On an idle cluster it is
  4 to 5 ms. The transfers run in the benchmark's process, so its own pauses count: the refusals that take the Go client
  under 0.1 ms send nothing to a node.
- Rows have 12-byte keys spread over 5,000 ranges and 32-byte values, and puts have 100-byte values. `text` keys share a
  64-byte prefix, which puts them all in one range.
- `sparse` scans 100 rows in about 19,800 ranges. `unbounded` takes the first 10 rows of the whole key space.
  `then-write` scans in a transaction that also writes, so its commit validates the scan. `beside-locks` runs while
  another transaction locks 10,000 other keys. `interactive` passes each write in its own call or step.

| Case | Go | gRPC | CLI | Stall | Go, 20,000 groups | gRPC | CLI | Stall |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `scan-sparse` | 142 | 142 | 164 | 9.0 | 180 | 179 | 226 | 20 |
| `scan-sparse-reverse` | 139 | 140 | 162 | 6.7 | 197 | 182 | 186 | 23 |
| `scan-sparse-then-write` | 167 | 164 |  | 15 | 388 | 438 |  | 110 |
| `snapshot-1-span` | 0.5 | 1.1 |  | 5.3 | 3.9 | 3.6 |  | 19 |
| `snapshot-10000-spans` | 18 | 13 |  | 15 | 24 | 21 |  | 21 |
| `snapshot-all` | 15 | 18 |  | 5.5 | 27 | 31 |  | 24 |
| `snapshot-10000-spans-beside-locks` | 14 | 12 |  | 8.8 | 26 | 22 |  | 16 |
| `snapshot-10000-text-spans-beside-locks` | 31 | 26 |  | 24 | 36 | 22 |  | 12 |
| `get-1` | 1.9 | 2.6 | 27 | 9.0 | 3.0 | 2.8 | 23 | 12 |
| `get-100` | 3.4 | 4.0 | 28 | 6.9 | 3.8 | 4.7 | 29 | 6.1 |
| `get-10000` | 13 | 17 | 71 | 11 | 23 | 22 | 65 | 14 |
| `get-10000-text` | 47 | 51 | 126 | 39 | 45 | 92 | 150 | 62 |
| `get-1MiB` | 5.6 | 6.3 | 49 | 7.6 | 6.6 | 9.0 | 60 | 11 |
| `get-16MiB` | 63 | 39 | 338 | 39 | 61 | 53 | 342 | 28 |
| `scan-10` | 3.6 | 4.3 | 26 | 9.5 | 10 | 11 | 38 | 12 |
| `scan-10-reverse` | 5.8 | 6.5 | 29 | 8.5 | 12 | 13 | 40 | 9.8 |
| `scan-10-unbounded` | 15 | 17 | 34 | 6.4 | 34 | 31 | 71 | 24 |
| `scan-10-transaction` | 3.8 | 4.8 |  | 5.1 | 11 | 12 |  | 11 |
| `scan-10-after-50-scans` | 347 | 356 |  | 20 | 377 | 398 |  | 9.2 |
| `scan-10-after-500-scans` | 3,345 | 3,568 |  | 9.4 | 4,104 | 4,515 |  | 17 |
| `scan-10-text` | 0.7 | 1.4 | 25 | 11 | 1.4 | 2.2 | 25 | 7.6 |
| `scan-1000000` | 797 | 1,044 | 1,137 | 12 | 832 | 1,062 | 1,243 | 18 |
| `scan-1000000-reverse` | 763 | 1,069 | 1,167 | 13 | 861 | 1,084 | 1,262 | 22 |
| `scan-1000000-transaction` | 975 | 984 |  | 17 | 1,143 | 1,106 |  | 25 |
| `scan-1000000-then-write` | 1,169 | 1,076 |  | 22 | 1,273 | 1,290 |  | 49 |
| `scan-1000000-text` | 1,196 | 1,509 | 1,864 | 16 | 1,302 | 1,721 | 2,115 | 23 |
| `scan-1000000-text-then-write` | 1,542 | 1,873 |  | 180 | 1,896 | 1,988 |  | 176 |
| `outcome` | 5.7 | 6.3 | 27 | 4.5 | 6.2 | 7.2 | 27 | 8.0 |
| `refuse-key_bytes` | <0.1 | 0.8 | 12 | 119 | <0.1 | 1.1 | 14 | 112 |
| `refuse-value_bytes` | <0.1 | 2.0 | 64 | 131 | <0.1 | 2.8 | 76 | 142 |
| `refuse-write_count` | 1.0 | 5.7 | 86 | 5.7 | 1.0 | 7.7 | 120 | 12 |
| `refuse-transaction_bytes` | <0.1 | 27 | 511 | 75 | <0.1 | 26 | 570 | 28 |
| `refuse-read_key_count` | <0.1 | 1.8 | 32 | 17 | <0.1 | 2.8 | 48 | 13 |
| `refuse-read_bytes` | 20 | 13 | 41 | 27 | 18 | 25 | 47 | 32 |
| `refuse-span_count` | 11 | 5.0 |  | 6.8 | 13 | 5.0 |  | 8.5 |
| `refuse-span_bound_bytes` | 0.4 | 1.0 |  | 6.6 | 0.6 | 1.4 |  | 8.5 |
| `batch-put-12` | 4.9 | 7.2 | 36 | 11 | 7.1 | 8.1 | 37 | 10 |
| `batch-add-12` | 6.3 | 6.1 | 31 | 7.6 | 7.7 | 9.1 | 54 | 12 |
| `batch-put-12-one-key` | 3.9 | 5.4 | 34 | 7.2 | 6.1 | 5.8 | 42 | 13 |
| `batch-add-12-one-key` | 4.7 | 5.1 | 30 | 7.5 | 4.5 | 6.1 | 37 | 14 |
| `batch-put-500` | 7.0 | 8.8 | 48 | 9.0 | 13 | 14 | 44 | 11 |
| `batch-add-500` | 6.8 | 8.3 | 38 | 10 | 12 | 14 | 47 | 14 |
| `batch-put-500-one-key` | 4.8 | 6.1 | 54 | 12 | 5.4 | 5.8 | 44 | 8.9 |
| `batch-add-500-one-key` | 6.3 | 8.0 | 39 | 12 | 5.9 | 5.8 | 39 | 8.9 |
| `batch-put-10000` | 29 | 28 | 156 | 19 | 62 | 73 | 214 | 33 |
| `batch-add-10000` | 23 | 22 | 152 | 16 | 70 | 77 | 203 | 77 |
| `batch-put-10000-one-key` | 14 | 15 | 146 | 8.5 | 15 | 15 | 175 | 14 |
| `batch-add-10000-one-key` | 10 | 10 | 112 | 12 | 8.8 | 11 | 180 | 13 |
| `batch-put-10000-text` | 35 | 29 | 172 | 20 | 66 | 37 | 209 | 28 |
| `batch-put-1MiB` | 11 | 12 | 88 | 16 | 14 | 13 | 87 | 18 |
| `batch-put-16MiB` | 316 | 61 | 667 | 211 | 166 | 102 | 625 | 67 |
| `batch-put-16MiB-text` | 353 | 256 | 670 | 130 | 200 | 188 | 599 | 135 |
| `interactive-put-12` | 5.3 | 6.2 |  | 8.0 | 8.4 | 6.5 |  | 12 |
| `interactive-add-12` | 5.4 | 5.4 |  | 6.6 | 5.6 | 7.2 |  | 8.0 |
| `interactive-put-12-one-key` | 3.5 | 4.7 |  | 4.9 | 3.7 | 4.7 |  | 4.9 |
| `interactive-add-12-one-key` | 3.8 | 5.3 |  | 6.4 | 3.8 | 4.7 |  | 6.3 |
| `interactive-put-500` | 8.9 | 13 |  | 10 | 10 | 11 |  | 9.7 |
| `interactive-add-500` | 7.4 | 9.7 |  | 6.9 | 12 | 12 |  | 11 |
| `interactive-put-500-one-key` | 5.3 | 7.2 |  | 6.2 | 5.1 | 6.6 |  | 6.7 |
| `interactive-add-500-one-key` | 4.8 | 7.0 |  | 9.4 | 4.5 | 6.1 |  | 7.9 |
| `interactive-put-10000` | 26 | 51 |  | 19 | 87 | 111 |  | 45 |
| `interactive-add-10000` | 28 | 35 |  | 22 | 80 | 104 |  | 38 |
| `interactive-put-10000-one-key` | 16 | 31 |  | 6.4 | 16 | 34 |  | 7.9 |
| `interactive-add-10000-one-key` | 11 | 30 |  | 6.1 | 12 | 26 |  | 6.3 |
| `interactive-put-10000-text` | 29 | 35 |  | 14 | 24 | 34 |  | 21 |
| `interactive-put-1MiB` | 10 | 14 |  | 8.6 | 9.2 | 11 |  | 6.7 |
| `interactive-put-16MiB` | 46 | 54 |  | 21 | 59 | 42 |  | 56 |
| `interactive-put-16MiB-text` | 117 | 54 |  | 54 | 79 | 79 |  | 138 |

No node started an election during any case. The highest resident memory of a node over the whole run was 1.4 GiB.

### Known costs

- A commit validates each scanned range in one piece, which holds that range's event loop for about 150 ms per million
  rows.
- A scan first asks every group in its span for its clock, whatever its limit. With 20,000 groups, give it a narrow span.
- Each scan in a transaction validates the transaction's earlier reads again. Prefer `GetMany` to many small scans.
- A 16 MiB batch can delay other transfers by 100 to 200 ms, and takes the Go client 1 to 5 times as long as unary gRPC. The
  same writes in an interactive transaction are faster.
- `parakv batch` takes about 50 ms per MiB of hex-encoded values.
