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
transfer takes 1.0 µs and no allocation (`BenchmarkTransferGeneration`), and the run keeps one byte.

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

That was enough for runs of 10 s. The next section replaces it for a run that owns most of the rows.

## Long runs

After 170 s at 50,000/s the check took 71 s, and needed 130 bytes per transfer: 6 GB for 15 minutes. It also asked for the
outcomes of ambiguous commits only at the end, when a retention of one minute had expired them.

**Reading.** 11.6 million rows on 9 nodes that shared 16 cores with other work, 54 requests at a time, one run each:

| Method | Time, s | Client CPU, s |
|---|--:|--:|
| `GetMany` of 1,000 sorted keys | 12.0 | 12.5 |
| The same for every ninth key, as one of 9 generators would read | 1.7 | 1.0 |
| Scans of 256 spans | 3.3 | 9.2 |

A scan is 3.6 times as fast per row, and nine generators that each scanned everything would take twice as long as with point reads. So each span
starts with a scan of 256 rows, and continues with point reads once three quarters of its rows belong to others. A scan also finds stray keys of the run.
A key prefix per run would let every generator scan, but it would give the store longer common prefixes than the published workload has.
I did not build that, or a shared scan in which generators exchange digests, which needs a barrier between machines.

**Memory.** A timestamp per transfer would still be 360 MB for 15 minutes, which the collector's setting multiplies by five. So the replay
runs during the load, in chunks of 512 transfers, and leaves one outcome byte per transfer and one digest of row IDs and commit timestamps per chunk.
Existence and value are still checked row by row; only a wrong timestamp in all rows of a transfer is reported by chunk instead of by row.
`BenchmarkReplay` with 45 million transfers: 0.73 µs each and 80 MiB live at the end, of which 25 are the accounts.

A run of 170 s at 15,000/s on 3 nodes, with `--audit` and both retentions at one minute, checked 16.4 million keys in 15.8 s on busy cores. The process peaked at 985 MiB.

The replay must know that no earlier commit will arrive. The store is not strictly serializable, so no bound is promised. The check assumes 5 s, and reports a
commit that breaks it as a violation instead of replaying it silently. That is stricter than before, and so is a read of an old version that no acknowledgement
exposes: it is now compared with the state 5 s before it began.

## Three times the peak

An arrival used to get a goroutine, up to 200,000 of them, and a call to the client. Now 16,384 per zone run, and the others wait as 40-byte records. In a first-in,
first-out queue every request of a lasting overload would start with little time left, so the newest starts first once the oldest has waited for a fifth of the timeout.
Shedding at that age instead would fail transfers after a pause of 1 s. The check skips transfers that were never sent.

That limit alone gained nothing, because the client rejects quickly and the limit was never reached: every arrival was still built, validated and rejected.
So the limit also falls by one for each transfer that fails as overloaded, and rises by one per eight finished requests. Cutting it to the number in progress at
the first rejection would be quicker, but one rejection would then throttle a later failover. 3 nodes on busy shared cores, 100,000/s offered with 1 s timeouts, alternating runs of 8 s:

| Limit | Committed/s | Generator cores | Sent and failed |
|---|--:|--:|--:|
| Fixed | 12,554 and 17,474 | 1.3 and 1.6 | 705,000 and 670,000 |
| Follows rejections (chosen) | 13,715 and 12,351 | 1.0 and 1.0 | 27,000 and 24,000 |

The throughput follows the other work on those cores. The price is that the nodes see only a little more than they can serve, however high the rate is.

At 390,000/s the dispatcher then ran 200 ms late, because it paused after every 64 arrivals even when they only joined the backlog. Without those pauses the
median lag of a sent transfer fell from 240 ms to 2 ms, and the process used 1.4 to 2.0 cores while it committed 27,000 to 45,000/s.

## Unary gRPC

A client behind a load balancer cannot know which node gets its call, so it cannot create a transaction ID. It retries with its idempotency key, and the
generator does the same. Reading the key after the deadline would be simpler, but a paused node can start a request long after the client gave up.
One gap remains: if the retry is rejected for insufficient funds, nothing fences the first attempt. Its late commit would be reported as a violation.

## Fault scenarios at 50,000 requests/s

`coordinator-crash` did not finish in 5 minutes, at 13 GB. I expected the checker to be superlinear. It was only slow; there were four causes:

| Cause | Evidence | Change |
|---|---|---|
| The scenario waited until at most 31 STAGING records were left in the cluster. A load always has rate × latency of them | At 15,000/s it ran into its timeout of 2 minutes, with 3.8 million attempts and 10.9 GB. `stranded_count` also included the load's records | The status counts STAGING records by coordinator |
| Each scan returned all lists of one of 64 spans, and their number grew with the requests | By calculation, 50 million rows after a million requests | Spans scale with the rate and are replaced |
| A rejected list transaction was retried about 60 times, and each attempt was recorded | Half of those attempts | A longer delay after a rejection; an attempt without reads or writes is not kept |
| Every check looked each key up in one map of millions of strings | 85 s for a million transfers with final reads (`BenchmarkCheck`), 40% of it in the map | Keys are numbered once by a parallel sort, and the five checks run concurrently: 19 s |

With those fixed, the same command on 16 cores that other work saturated still had not finished after 200 s, at 9.6 GB: each arrival had a goroutine, and one
read ended 175 s after its start. The scenarios now use the benchmark's bounded workers, and it ends after 33 s at 1 GB, although those cores served less than a tenth of the requests.

The earlier benchmark of the checker had one audit row per transfer and no final reads, and the scenarios had only run at 500 requests/s or less.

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
