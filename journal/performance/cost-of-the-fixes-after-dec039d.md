# The cost of the fixes after dec039d

Three alternating runs each of dec039d and 0a90763, on a 32-core AMD EPYC virtual machine without other work:

```sh
parakv bench --local --rate 50000 --duration 20s [--fee-accounts 1]
```

The host was busy. The machine's cores waited for it for 349, 159 and 46 s in the runs of dec039d, and for 153, 150 and 171 s in those of 0a90763. Only the second pair is
therefore comparable, and no p99 shows a difference.

| Figure | dec039d | 0a90763 |
|---|---|---|
| Failed transfers | 69,714, 0, 0 | 0, 0, 0 |
| Transfer p50, ms | 1,010, 7.2, 6.7 | 7.8, 7.2, 8.7 |
| Transfer p99, ms | 5,001, 28, 22 | 27, 27, 86 |
| Read p50, ms | 1,048, 4.2, 3.7 | 6.8, 6.3, 7.3 |
| With one fee account: failed transfers | 0, 0, 0 | 0, 0, 0 |
| Transfer p50, ms | 8.7, 8.7, 4.6 | 8.2, 9.9, 9.3 |
| Transfer p99, ms | 30, 60, 9.9 | 34, 77, 64 |
| Read p50, ms | 4.9, 5.0, 3.2 | 6.9, 8.5, 7.5 |

A fresh read takes 2 to 3 ms longer, which is the round trip in which a follower confirms the lease. No commit was ambiguous. The peak was not measured.
The journal file of each bug has its cost in availability.

## With the later fixes

The same commands, and `--rate 0 --warmup 5s --duration 15s` for the peak. The cores waited for the host for 497, 325 and 229 s in the runs of dec039d, and for 464, 323 and 257 s in those of ae89a4d.

| Figure | dec039d | ae89a4d |
|---|---|---|
| Failed transfers | 194,068, 0, 0 | 0, 0, 0 |
| Transfer p50, ms | 1,189, 11.1, 10.5 | 329, 6.9, 11.6 |
| Transfer p99, ms | 5,001, 85, 78 | 1,513, 140, 85 |
| Read p50, ms | 1,370, 7.6, 7.2 | 323, 7.5, 9.2 |
| With one fee account: failed transfers | 0, 0, 0 | 0, 0, 0 |
| Transfer p50, ms | 39, 10.6, 9.5 | 24, 13.2, 6.9 |
| Transfer p99, ms | 516, 28, 90 | 1,313, 95, 111 |
| Peak, transfers/s | 96,455, 69,210, 100,636 | 98,552, 78,577, 81,271 |

No commit was ambiguous. The median peak is 16% lower, and the p99 is higher in five of six pairs. The runs of one commit differ by more than that, so the size of the cost is not established.

## With the fixes after 98315f1

The same commands on a quieter host. The cores waited for it for 48, 0.4 and 0.6 s in the runs of dec039d, and for 1.0, 0.3 and 8.4 s in those of 4117c56.

| Figure | dec039d | 4117c56 |
|---|---|---|
| Transfer p50, ms | 6.0, 4.6, 4.5 | 4.8, 4.7, 4.5 |
| Transfer p99, ms | 64, 9.2, 8.6 | 10.2, 8.9, 9.6 |
| Read p50, ms | 3.7, 3.2, 3.2 | 5.5, 5.4, 5.4 |
| With one fee account: transfer p50, ms | 4.9, 4.6, 4.8 | 4.8, 4.8, 4.6 |
| Transfer p99, ms | 10.9, 8.8, 9.5 | 10.2, 9.4, 9.6 |
| Peak, transfers/s | 110,907, 135,518, 133,479 | 123,864, 131,449, 118,091 |
| At the peak: slowest transfer, ms | 231, 159, 158 | 282, 1,871, 683 |
| Read p99, ms | 68, 53, 52 | 68, 356, 182 |

At 50,000/s, transfers take as long as before, and a read 2.2 ms longer. The median peak is 7% lower, within the range of dec039d's runs. The longer stalls at the peak are untraced. The counts of failed transfers were not recorded.

## With the commit wait for adds

Three alternating runs of 20 s each, on the same kind of machine. Its cores waited for the host for 217, 15 and 8 s in the runs of dec039d, and for 50, 7 and 2 s in the others.

| Figure | dec039d | 6aed5cb |
|---|---|---|
| At 50,000/s: transfer p50, ms | 9.7, 4.9, 4.7 | 6.4, 5.0, 4.9 |
| Transfer p99, ms | 261, 10.1, 10.0 | 15.0, 12.2, 37.1 |
| Read p50, ms | 6.8, 3.3, 3.3 | 5.9, 5.6, 5.5 |
| With one fee account: transfer p99, ms | 15.7, 9.7, 10.4 | 16.9, 10.5, 10.8 |
| On 60 nodes: transfer p50, ms | 19.5, 16.2, 15.0 | 18.0, 16.7, 15.6 |
| Transfer p99, ms | 63, 37, 36 | 48, 175, 43 |
| Peak, transfers/s | 100,822, 107,607, 125,580 | 111,335, 101,587, 112,668 |
| At the peak: slowest transfer, ms | 395, 1,457, 253 | 240, 849, 445 |

No transfer failed or was ambiguous. In the two quiet pairs, the median transfer on 9 nodes takes 0.2 ms longer, and each p99 at 50,000/s is higher. The outliers of 37 and 175 ms are untraced.
dec039d also has a stall above 1 s at the peak.

## Earlier runs on one machine

The runs in docs/benchmarks.md replace these.

| Flags of `parakv bench --local` | Commit | Transfers/s | p50, ms | p99, ms | Worst 10 s, ms | Failed; ambiguous | Stolen cores |
|---|---|--:|--:|--:|--:|--:|--:|
| `--rate 50000 --duration 300s` | eeabfdf | | 5.3 | 22 | 184 | 0; 0 | 0.55 |
| `--rate 50000 --duration 300s --history-retention 1m --outcome-retention 1m` | 594ba7e | 49,956 | 5.3 | 53 | 155 | 0; 0 | 0.02 |
| The same, before the last changes to admission | 2a5bece | 49,848 | 8.6 | 1,212 | 5,013 | **22,987**; 0 | 0.85 |
| | 2a5bece | 48,917 | 7.4 | 5,001 | 5,013 | **293,011; 12,542** | 0.40 |
| `--rate 0 --warmup 120s --duration 60s` | 594ba7e | **66,272** | 27 | 87 | 107 | 0; 0 | 0.82 |
| `--nodes 60 --rate 50000 --duration 60s --warmup 3s` | 594ba7e | 49,871 | 18.7 | 302 | 358 | 0; 0 | 0.04 |
| | 2a5bece | 49,919 | 19.3 | 210 | 426 | 0; 0 | 0.00 |
| The skeleton with 60 nodes | | 50,000 | 7.7, 7.9 | 11.2, 10.9 | | | 0.02, 0.01 |

- **The worst 10 s miss the target of twice the first minute's p99,** which was 15.7 and 13.6 ms. The failing runs were on another, noisier machine, so it
  is not established that the later commit cures them. A node's memory reached 1.2 GiB without failures and 1.9 GiB with them.
- **The sustained peak misses the target of 110,000/s.** It follows the disk: 53,000 to 106,000/s in each 10 s.
- **60 nodes miss the target of twice the skeleton's p99.** They use 22 to 24 cores. At 594ba7e, five periods of 10 s had a p99 of 29 to 69 ms, and one with a slow disk 356.

## Single runs

The p99 at 50,000 transfers/s was 11.7 ms at dec039d and 16.7 ms at 89d8f9a over 5 minutes on 9 nodes, and 36 and 44 ms over 1 minute on 60. These runs did not alternate.
