# Operations other than the transfer

## Problem

All earlier tuning measured the ledger transfer through the Go client. Nothing showed whether the other features cost
what their input justifies, whether the three interfaces agree, or what a large request does to other clients.

`BenchmarkOperations` in `internal/endtoend` times 68 cases through the Go client, generated gRPC stubs and the command
line, on 9 processes with 20,000 ranges and 1 ms of zone delay, with 18 and with 20,000 groups. A second client runs
transfers throughout, and its slowest one is the "stall". No case returned a wrong answer or caused an election.

The figures below are milliseconds. Old (`a30c11d`) and new (`4db25b0`) ran alternately, three times each, with
`-benchtime 1x` on a shared 32-core AMD EPYC virtual machine at a load average of 25 to 65.

## Locks times spans (`0297f04`)

Reading the lock table showed that `FindSpanBlocker` compared every lock with every span. The first table hid it,
because spread keys divide both factors by the group count. The case that shows it takes a snapshot of 10,000 spans in
one range while another transaction locks 10,000 other keys there. The first measurement was 2,500 ms, with a transfer
stalled for 2,885 ms. Heartbeats have their own loop, so no election started.

`kv.SpanSet` searches sorted spans. It checks the order itself and sorts a copy if needed, so that correctness does not
depend on what a coordinator sends. Span locks and the validation of unstored adds had the same product and use it too.

| | Old | New |
|---|---|---|
| Snapshot, 18 groups | 1,082, 885, 1,103 | 39, 41, 39 |
| Stall | 1,057, 828, 1,070 | 8, 7, 6 |
| Snapshot, 20,000 groups | 902, 1,067, 1,030 | 40, 32, 43 |
| Stall | 870, 2,055, 1,859 | 23, 5, 12 |

A span request still visits every lock of its group. An ordered lock table would end that, but would add work to every
transfer, so it was not built.

## Transact ran one step at a time (`3970dcb`)

10,000 single-write steps took 2,140 ms through `Transact` and 32 ms through the Go client. I expected quadratic work in
the coordinator, but the time was linear, at 0.2 ms per step: each waited for the event loop and made its own Prepare.
The Go client merges queued writes, and the server now does the same for `Transact`.

Submitting the steps without waiting would have kept one Prepare per write, so it was not built. Only small steps without
an action merge, and never the first. A commit therefore still starts only after all earlier steps succeeded, and the
read-ahead is at most 4 MiB plus one step. The price is that an invalid write may be reported by a later step.

| | Old | New |
|---|---|---|
| 500 puts, 18 groups | 91, 155, 76 | 12, 6.3, 6.8 |
| 10,000 puts, 18 groups | 2,886, 1,941, 1,467 | 40, 34, 35 |
| 500 puts, 20,000 groups | 102, 124, 93 | 11, 16, 10 |
| 10,000 puts, 20,000 groups | 2,822, 2,895, 1,765 | 149, 117, 87 |

## Long scans (`65f37b5`, `e4fb352`)

Profiles of the client and two nodes showed no dominant function. The leaseholder, the coordinator, the client's decoder
and the caller ran one after another. A page of about 138 ranges also took windows of 1, 4, 16, 64 and 256 ranges: five
round trips, and most of the last window was discarded.

1. The coordinator sizes the next window from the rows of the last, growing it at most 16-fold, and allocates the rows
   of a response together. These two were measured only together.
2. The client fetches the next page while the caller handles the current one, from the third page on. A transaction does
   not, because its next page must show the writes of the loop body. The command line's output buffer grew to 64 KiB.

| 1,000,000 rows | Old | With 1 | With 1 and 2 |
|---|---|---|---|
| Go, 18 groups | 1,285, 1,523, 1,278 | 941, 934, 915 | 754, 777, 821 |
| Command line, 18 groups | 2,343, 2,499, 2,199 | 1,958, 1,808, 1,852 | 1,196, 1,066, 1,063 |
| Go, 20,000 groups | 1,348, 1,299, 1,339 | | 825, 816, 796 |
| Command line, 20,000 groups | 2,305, 2,304, 2,067 | | 1,120, 1,155, 1,103 |

A scan over 19,800 mostly empty ranges did not gain: 151, 156, 149 before and 155, 142, 137 after with 18 groups, and
187, 185, 188 before and 216, 199, 185 after with 20,000. It needs 40 windows of 512 ranges. A wider window was not tried,
because each range may return one row of 1 MiB, so the width bounds the coordinator's memory.

## A wrong guess

A reverse scan of 10 rows seemed 2.5 times slower than a forward one. The benchmark's table left its last three ranges
empty through integer rounding, which cost the reverse scan more windows.

## Not fixed

[large-requests.md](../transactions/large-requests.md) and [waiting-reads.md](../transactions/waiting-reads.md) describe the later work on these gaps.

| Gap | Measured | Possible fix |
|---|---|---|
| A commit validates a scanned range in one piece | Stall of 146 to 166 ms per million rows in one range | Keep the highest timestamp per block and per sorted run. That adds work to every flush |
| Each scan in a transaction validates all earlier reads | 50 scans take 312 ms and 500 take 3,520 ms, so round trips still dominate | Return the newest timestamp that a scan saw, as a point read does, and validate only if it is newer |
| A scan with a limit asks every group of its span for its clock | 10 rows of the whole key space take 13 ms, and 25 ms with 20,000 groups | The page token promises a fresh timestamp for the whole span, so this needs another token |
| A 16 MiB batch through the Go client | 136 ms against 66 ms through unary gRPC; stalls up to 274 ms | Not profiled. The direct stream grows its buffer and copies the frame on an event loop |
| `parakv batch` with 16 MiB of values | 818 ms, and 795 ms to refuse 17 MiB | Not profiled. The refusal sends nothing, so the time is in reading 32 MiB of JSON |
