# Size limits

## Problem

Each layer had its own literal: 32 MiB for a join response, 64 MiB for a frame, 256 MiB for a log record. Nothing related
them to the API's limits, and admission counted a request only until its response.

| Input | Result | Cause |
|---|---|---|
| 400 open transactions of 4 MB | Stalls of 10 s, up to 7 GiB per node, exits | A pipelined step gets its response at once, so its bytes counted nowhere |
| 700 concurrent 1 MB puts | A node exits | A group's unapplied entries go into one log record, and nothing bounded them |
| 10,000 reads of 4 KiB keys and 16 MiB of writes | The group blocks | `max_transaction_bytes` leaves out the read set, and the entry exceeded a frame |
| 9,000 or 18,000 split keys of 4 KB | No node joins; no further directory change | Ranges were limited by count only |

Reading the code for the same kind found more: a transaction kept every value that it read, up to 10 GB; a 1 MiB condition
was sent again with each later step on its key; a scan's locks, record and validation grow with the ranges that it crosses;
a handover lists up to twice the directory's keys; one message carried up to 256 directory changes; and a re-sent directory
change was proposed again.

The checks missed these because they tested each limit alone, the simulation uses short keys and values and has no frame
limit, and the overload tests used many small requests.

## Options

- **Split a log record.** Rejected by reasoning: a record replaces all entries from its first index, so a crash between the
  parts of a checkpoint's record would drop acknowledged entries. Bounding the unapplied entries bounds the record.
- **Reject a read set or directory that exceeds a 64 MiB frame.** That would reject transactions within the documented
  limits. The frame limit is derived from those instead, and a constant expression fails to compile if they outgrow it. The
  cost: a commit of about 190 MB took 6.4 s and one of about 120 MB 5.1 s, one run each, and the group's writes wait for
  it. Dividing a large Prepare into several entries would remove that wait, and is not built.
- **Reject or delay at a leaseholder whose log is full.** Rejection would let one pipelined transaction abort itself. So
  unapplied entries delay a write, which cannot deadlock, and only the locks of other transactions reject it.
- **One threshold for a node's transactions.** New transactions would take what aborted ones free, and none might finish.
  A new one therefore gets half of the budget. This is reasoned, not measured.

## Measurements

Three nodes and the generator share 4 cores, and other work shares the disk. For 12 s, 400 clients each write 4 MB in
four steps and commit 3 s later, or 700 clients put 1 MB. They wait 500 ms after an error. All keys are in one range. One
more client puts one byte in a loop. The first and last row of each case are three alternating runs; the others are separate runs.

| Case and version | Large commits | Slowest small put, s | Failed small puts | Peak memory, GiB | Node exits |
|---|---|---|---|---|---|
| Open, 9d3c639 | 0, 0, 0 | 10, 10, 10 | 5 of 12 | Up to 4.3 on the survivors | In at least 2 runs |
| Open, group budgets | 27 | 2.2 | 0 of 47 | 2.8 | None |
| Open, and the node's budget | 37, 44 | 2.0, 0.8 | 0 of 160 | 1.6, 1.5 | None |
| Open, and admission by size | 58, 63, 56 | 0.7, 1.5, 0.9 | 0 of 328 | 1.4, 1.5, 1.3 | None |
| Puts, 9d3c639 | 850, 691, 476 | 8, 10, 10 | 2 of 8 | 2.7 on the survivors | In every run |
| Puts, group budgets | 638 | 4.8 | 10 of 17 | 2.3 | None |
| Puts, and the node's budget | 659, 638 | 0.9, 1.0 | 16 of 78 | 1.0, 1.0 | None |
| Puts, and admission by size | 646, 693, 675 | 0.8, 1.0, 0.8 | 0 of 127 | 1.0, 1.1, 1.1 | None |

A wrong guess was that the budgets would protect small requests. Under congestion the admission limit drops to 64 requests,
and large ones filled it. They now count only by their bytes.

The median small put still takes 23 to 97 ms beside the open transactions, and 183 to 247 ms beside the puts. That was not
profiled.
