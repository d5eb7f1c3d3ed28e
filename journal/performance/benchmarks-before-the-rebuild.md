# Benchmarks before the rebuild of the commit path

These are the figures that release 9d3c639 published, with its targets. They come from 32-core AMD EPYC virtual machines with
20,000 ranges, real syncs and 1 ms of zone delay. [measurements.md](measurements.md) names their commits.

## Commit latency

From here to [CPU per transfer](#cpu-per-transfer), and in [TLS](#tls), the machine ran nothing else, the variants were
interleaved, and every run is listed. Each fresh machine first ran `parakv bench --local --rate 0 --duration 40s`, which does
not count: its first 30 to 60 s of load are slower, while the host allocates its memory. **Stolen cores** is the mean CPU
steal in `/proc/stat` over the whole command. Steal raises the p99.

### At 50,000 transfers/s

```sh
parakv bench --local --rate 50000 --duration 60s FLAGS
```

| Flags | R, ms | Transfer p50, ms | Transfer p99, ms | Target p99: R + 3 ms | Stolen cores |
|---|---|---|---|---|---|
| None | 2.7 to 2.8 | 6.3, 5.8, 5.9 | 24.4, 19.3, 20.6 | 5.7: **missed** | 0.52, 0.07, 0.02 |
| `--zone-delay 2ms` | 4.7 to 4.8 | 10.0, 8.1, 8.6 | 33.6, 27.0, 29.7 | 7.7: **missed** | 1.20, 0.03, 0.09 |
| `--fee-accounts 1` | 2.7 to 2.8 | 7.9, 6.1, 7.0 | 37.4, 20.6, 23.0 | 5.7: **missed** | 1.04, 0.02, 0.06 |
| `--audit` | 2.7 | 6.3, 6.4, 6.7 | 24.1, 25.0, 28.4 | 5.7: **missed** | 0.06, 0.01, 0.02 |
| `--api interactive --skew 0` | 2.7 to 2.8 | 10.3, 11.5, 11.2 | 39.6, 61.8, 69.8 | | 0.01, 0.03, 0.01 |
| The commit call of those runs | | 6.4, 7.2, 7.0 | 22.8, 35.0, 32.0 | 5.7: **missed** | |

Every run held the rate, and no transfer failed. [event-loop.md](event-loop.md) has the causes of the p99.

**60 nodes on this machine miss the target of holding 50,000 transfers/s.** They share 32 cores and run with a
[batch interval](../../docs/guide/local-cluster.md#starting-a-cluster). More than 1% of transfers failed, so the transfer p99 is the 5 s timeout.

| Flags | Committed/s | Failed transfers | Commit p50, ms | Commit p99, ms | Stolen cores |
|---|---|---|---|---|---|
| `--nodes 60` | 48,859, 30,974, 48,963 | 54,967, 1,119,525, 53,318 | 98, 198, 106 | 923, 2,826, 571 | 0.07, 0.51, 0.07 |

### At 200 transfers/s

```sh
parakv bench --local --rate 200 --skew 0 --duration 60s FLAGS
```

| Flags | R, ms | Commit p50, ms | Target p50: R + 0.5 ms | Commit p99, ms | Stolen cores |
|---|---|---|---|---|---|
| None | 2.70, 2.65, 2.61 | 3.67, 3.57, 3.48 | R + 0.9: **missed** | 6.7, 5.2, 5.8 | 0.03, 0.01, 0.01 |
| `--node-flag=--spin-time=30ms`, for 10 s | 2.63, 2.52, 2.51 | 3.34, 3.09, 3.09 | R + 0.6: **missed** | 6.6, 5.1, 5.7 | 0.19, 0.04, 0.01 |

The nodes use about 3 cores by default at this rate, and 19 when they spin.

### With 20 ms of zone delay

```sh
parakv cluster start --directory ./cluster --zone-delay 20ms
parakv bench --zone Z --endpoints NODES_OF_Z --rate 200 --skew 0 --accounts 200000 --duration 60s
```

The three zones' generators ran at the same time. R was 40.9 to 41.2 ms, and 0.09, 0.01 and 0.01 cores were stolen.

| Zone | Commit p50, ms | Commit p99, ms |
|---|---|---|
| a | 41.7, 41.6, 41.6 | 44.7, 44.9, 45.9 |
| b | 41.7, 41.6, 41.6 | 45.2, 44.9, 44.8 |
| c | 41.8, 41.7, 41.7 | 44.8, 61.8, 44.1 |

A commit takes one round trip from every zone. **The target of a p99 within 1.1 network round trips, 44 ms, is missed**, by
0.1 to 1.9 ms in eight results and by 18 ms in one.

One 5-second run with `--commit-protocol two-round` had a p50 of 123 ms and a p99 of 145 ms. It takes three round trips: one
for the Prepares, one to reach the record's leaseholder, and one for its consensus.

### Latency against load

```sh
parakv bench --local --rate RATE --duration 10s --commit-protocol PROTOCOL
```

![Transfer p50 and p99 against offered load, for parallel and two-round](latency-by-load.svg)

Each point is one run; [latency-by-load.csv](latency-by-load.csv) has the data. `parallel` has about half the p50 of
`two-round` at every rate. Only `two-round` at 70,000/s failed transfers: 411.

## Peak throughput

```sh
parakv bench --local --rate 0 --duration 10s FLAGS
```

The closed loop keeps thousands of transfers in flight, so its latency is mostly queueing.

| Flags | Transfers/s | Commit p99, ms | Node CPU per transfer, µs | Stolen cores |
|---|---|---|---|---|
| None | 88,244, 93,697, 93,893 | 64, 63, 59 | 248, 235, 234 | 0.08, 0.02, 0.02 |
| `--fee-accounts 1` | 63,884, 72,834, 74,845 | 60, 58, 53 | 322, 289, 283 | 0.28, 0.03, 0.01 |
| None, on a second machine, as are the rows below | 92,679, 94,653, 86,208 | 58, 57, 64 | 237, 233, 254 | 0.01, 0.01, 0.02 |
| `--key-layout sequential` | 52,720, 59,584, 56,578 | 89, 79, 80 | 359, 329, 342 | 0.02, 0.01, 0.02 |
| `--groups 20000` | 16,233, 16,312, 16,998 | 236, 235, 232 | 1,240, 1,238, 1,187 | 0.01, 0.01, 0.00 |
| `--nodes 60` | 58,653, 57,958, 55,587 | 346, 481, 579 | 423, 428, 438 | 0.01, 0.02, 0.01 |

**The target of 100,000 transfers/s is missed**, and that of at most 250 µs per transfer is met in five of six runs. By the
medians, one fee account commits 78% of the default peak and sequential keys 61%; **both miss the target of 80%**. Transfers
failed only with `--groups 20000` (0, 6 and 11,305) and with `--nodes 60` (66, 6,722 and 1,704).

### Against the tag `baseline`

The same command without flags, alternating between the two commits on two fresh machines. The second machine's host stole
more CPU: its threads waited 31 to 157 s per run, against 1 to 13 s on the first.

| Machine | `baseline`, transfers/s | This version, transfers/s | Ratio of medians | Node CPU per transfer, µs |
|---|---|---|---|---|
| First | 25,798, 24,788, 23,998 | 85,126, 82,215, 89,241 | 3.43 | 503, 523, 532 against 257, 263, 245 |
| Second | 21,749, 17,369, 18,833 | 59,719, 29,160, 61,049 | 3.17 | 586, 728, 665 against 345, 433, 322 |

A node's peak memory is about 950 MiB, against 370 MiB at `baseline`.

## CPU per transfer

```sh
parakv bench --local --base-port 21000 --rate 0 --duration 14s
curl -o PORT.pprof 'localhost:PORT/debug/pprof/profile?seconds=8'   # during the load, for ports 21009 to 21017 at once
```

One run committed 93,027 transfers/s at 237 µs each, with 0.03 cores stolen. The table divides that time by each part's
share of the samples of all 9 nodes. A sample counts once: allocation and system calls are not part of their callers.

The roofline is an **estimate** from this machine type's unit costs: 10 µs to send and receive a loopback message, 50 µs to
wake a thread, 1.5 µs per message in the Raft library, and 0.2 µs per memory access beyond the L2 cache. It assumes 8 keys,
hence 24 replica writes, and one batch per millisecond in each of the 18 loops and 9 logs.

| Part | Share, % | Measured, µs | Roofline, µs | Basis of the roofline |
|---|--:|--:|--:|---|
| Network system calls | 12.8 | 30.3 | 15.5 | A frame per batch to each of 8 nodes: 1.55 per transfer |
| Frames between nodes | 6.0 | 14.2 | 1.6 | 1 access per key |
| Log sync | 3.6 | 8.5 | 4.8 | A wake-up per sync: 0.1 per transfer |
| Client protocol | 0.3 | 0.7 | 0.2 | 1 access |
| Coordinator and routing | 9.6 | 22.8 | 3.2 | 2 accesses per key: request and answer |
| Lock evaluation | 13.5 | 32.0 | 3.2 | 2 accesses per key: acquire and release |
| Store reads | 4.0 | 9.5 | 3.2 | 2 accesses per key: index and row |
| Raft | 4.0 | 9.5 | 1.2 | 4 messages per batch: 0.8 per transfer |
| Apply | 14.0 | 33.2 | 9.6 | 2 accesses per replica write: lock and resolve |
| Write buffer | 3.3 | 7.8 | 4.8 | 1 access per replica write |
| Sorting, flush and other background work of the store | 11.5 | 27.3 | 4.8 | 1 access per replica write |
| Allocation and Go's garbage collector | 7.4 | 17.5 | 0 | No allocation |
| Dispatch, polling and the scheduler | 10.0 | 23.7 | 0 | Loops that are never idle |
| **Total** | 100 | **237** | **52** | |

The roofline counts no computation beyond those units, so it is a lower bound and not an attainable figure. The measured time
is 4.5 times as high, and no part exceeds 14% of it. Through Pebble's own write path, at 2.9 µs per write, the write buffer and
the flush would take 70 µs instead of 35.

## TLS

```sh
parakv bench --local --rate 50000 --duration 15s --tls=BOOLEAN
```

| `--tls` | Transfer p50, ms | Transfer p99, ms | Node CPU per transfer, µs | Stolen cores |
|---|---|---|---|---|
| `false` | 6.2, 5.7, 6.1 | 24.3, 20.7, 22.7 | 417, 416, 418 | 0.21, 0.02, 0.07 |
| `true` | 8.8, 6.3, 6.5 | 42.7, 23.9, 26.7 | 415, 418, 419 | 0.90, 0.02, 0.01 |

In the two pairs with little steal, TLS adds 0.4 to 0.5 ms to the p50 and 3 to 4 ms to the p99. At this rate the loops are
busy in either case, so only the peak shows its CPU cost. `--rate 0 --duration 10s --tls` commits 81,106, 91,542 and 91,067
transfers/s at 267, 239 and 240 µs, with 0.69, 0.01 and 0.01 cores stolen. One 14-second run without TLS on the same machine
committed 93,027/s at 237 µs.

Encrypting and decrypting a frame of 1,000 bytes takes 1.6 µs (`go test ./internal/network/tlsconn -bench Frame`).
