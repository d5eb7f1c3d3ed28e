# Benchmark method

The target is a p99 within 3 ms of one consensus round, at 50,000 transfers/s, with every answer checked. The generator
therefore needs an error well below 1 ms, must leave the cores to the nodes, and must check millions of transfers
quickly enough that nobody is tempted to skip the check.

All figures are from a 32-core AMD EPYC virtual machine that ran other work at the same time. They compare options and
are not the product's results.

## Starting transfers on time

Latency runs from the intended start, so a late timer is charged to the store. `BenchmarkArrivalLag` measures the time
from the intended start to the first instruction of the worker. Three alternating runs of 3 s, in µs:

| Option | 200/s p50 | 200/s p99 | 100,000/s p50 | 100,000/s p99 | CPU per arrival at 100,000/s |
|---|---|---|---|---|---|
| `time.Sleep` | 653, 655, 645 | 1308, 1206, 1230 | 453, 423, 447 | 1195, 1214, 1175 | 5 |
| timerfd in the runtime's poller | 178, 240, 225 | 356, 417, 371 | 46, 63, 64 | 145, 218, 269 | 11 to 14 |
| timerfd, waking up to 0.3 ms early and spinning (chosen; a later series) | 47, 49, 45 | 336, 298, 307 | 60, 67, 66 | 208, 243, 223 | 15 |

I expected timerfd alone to reach 50 to 80 µs at any rate. It does only while the cores are awake: at 200/s each timer
has to wake an idle virtual CPU, which takes about 0.2 ms. Spinning removes that, and it is capped at a tenth of a core,
so it vanishes at high rates. Precision costs about 10 µs of CPU per arrival, because `time.Sleep` gets a millisecond of
arrivals per wake-up for free.

At 250,000/s one arrival goroutine had a p99 of 4.6, 1.7 and 15.0 ms. Splitting the rate over three independent Poisson
sources gave 5.3, 4.0 and 0.3 ms, at 12 µs of CPU per arrival instead of 7. That is inconclusive. The split stays because
a single goroutine puts a ceiling on the rate, and it has no effect up to 100,000/s. Every report includes
`generator_lag_p99_ms`, so a run in which the generator was the bottleneck shows it.

## Cost of the generator

Storing each transfer's keys and values would take about 600 bytes and several pointers, which the garbage collector
would scan during the measurement. Instead they are a function of the seed and the transfer number. Building one
transfer takes 1.0 µs and no allocation (`BenchmarkTransferGeneration`), and the run keeps 32 pointer-free bytes.

The whole `bench` process used 62 to 141 µs per transfer at 10,000 to 15,000/s on the busy machine. In a profile, gRPC's
writer and the scheduler each took 20%, and `CommitBatch` 15%. Frames were small at that rate, so batching in the client
is the place to look next.

## What the check can prove

Comparing final balances finds lost and repeated transfers. It cannot find an overdraft that a later credit hid, an
untrue rejection or a torn snapshot. Commit timestamps are the serial order, and a failed condition carries its read
timestamp, so the check replays the commits in order and evaluates each rejection, read and snapshot at its own
timestamp. This also gives the exact expected total of a snapshot when fees leave the balances as rows. A snapshot is
kept as a total and a weighted checksum instead of a million values.

The limits: the check trusts the timestamps to describe some serial order and compares them with real time only for
balance reads. It reads the keys that the run could have written, so it does not see a stray key with another name.

## Reading the ledger back

A scan would be cheaper per row, but keys start with a hash, so it would also read every earlier run, every concurrent
`bench` process and the cluster's own data. `GetMany` costs only what this run wrote. In random order each batch touches
every group and each key a different storage block, so the keys are sorted by their hash first. Three alternating runs
on 9 nodes, with 1,000,000 accounts and 1.4 to 1.6 million keys to check:

| Key order | Account creation, s | Check, s |
|---|---|---|
| Sorted (chosen) | 2.0, 1.3, 1.4 | 1.3, 1.8, 0.8 |
| Random | 2.2, 2.7, 2.0 | 5.8, 6.9, 4.7 |

The replay and the sort each take 0.4 to 0.5 s per million transfers (`BenchmarkCheckPreparation`) and run concurrently.

## Choices that make the figures stricter

- The batch API creates fee and audit rows with `PutIfAbsent`, as an append-only ledger would. `Put` would save the
  nodes a lookup of an absent key per row.
- The worst 10 seconds are a sliding window. Fixed windows would halve a stall that straddles a boundary.
- Throughput counts the acknowledgements inside the measured time, so an overloaded cluster gets no credit for a queue
  that it drains afterwards.

## Local processes

- **PID reuse.** Comparing a process's start time needs different code for Linux and macOS. Instead, each node inherits a
  lock on its PID file. The kernel releases it at exit, so a held lock proves the PID, and a zombie counts as gone.
- **Temporary clusters.** `PR_SET_PDEATHSIG` exists only on Linux, is tied to a thread, and leaves the directory behind.
  A supervisor that waits for the end of a pipe works on both systems and also deletes the data.
- **Demo size.** I first chose 6 nodes at 300/s. On two cores, that saturated: the commit p50 was 43 ms against an R of
  3.6 ms, because at low rates nothing batches and a transfer costs 5 to 15 ms of CPU. 6 nodes at 100/s gave 18 ms,
  3 nodes at 200/s 11 ms, and 3 nodes at 100/s 6.5 ms, which is the size in use (one run each).
