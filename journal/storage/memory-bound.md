# Keeping a node within its memory

**Problem.** The caches were shares of `--memory-bytes`, but the budgets of requests and the heap's headroom were fixed. A node with 256 MiB took 381 MB under cold transfers,
and one with 1 GiB took up to 1,539 MiB under large requests. On separate machines, nodes with 2.5 GB took up to 3.2 GB, which was [a leak](../bugs/storage/ended-term-keeps-its-locks.md).

## Options

| Option | Verdict |
|---|---|
| Reject large requests once the live heap nears the limit | Not built. The live size is known only after a collection, and caches alone could keep a small node rejecting for ever |
| Report a backlog under memory pressure, which also stops a follower's entries | Not built, for the second reason: the node would stay suspended |
| A fixed `GOMEMLIMIT` | Not built. It misses the write buffers, the key filter and a cgo block cache, which grow with the data |
| **Budgets in proportion to the memory below 8 GiB** | Built. Client buffers keep at least half, because their limit closes connections, and reads keep two reservations per loop |
| **A runtime limit from the measured resident size** | Built. It leaves the heap a quarter of its live size as headroom in any case, so a node that cannot fit does not collect continuously |
| **The preload of a get ends with its result's piece** | Built. It used to read up to 16 MiB for a result of 512 KiB |

## Result

`BenchmarkMemoryLimit` with 1 GiB and four loops, without cgo. Four alternating pairs on three or four contended cores, so only sizes are comparable. Cells are the peak of any node in MiB.
The three changes were **not measured apart**, and the last three runs of the new build also have the fix of the leak.

| Load | Before | After |
|---|---|---|
| 8,192 writers of 64 KiB | 917, 836, 877, 939 | 693, 623, 636, 622 |
| 48 writers of 15 MiB | **1,368, 1,112, 1,097, 1,080** | 909, 803, 804, 875 |
| 256 gets of 8 MiB | 1,004, 944, 867, 974 | 853, 728, 737, 882 |
| 256 scans | 683, 648, 602, 646 | 823, 661, 676, 750 |
| 128 of each, with 4 MiB | **1,539, 1,044, 1,289, 1,168** | 920, 850, 799, 940 |

Scans take more than before, for an unknown reason. They also completed more pages in each pair. The mixed load completed about three times as many calls or more.

## What is not bounded

- Below 8 GiB, the sum of all limits can exceed the memory. At 1 GiB it is about 1.25 times that. No load above fills the caches and the budgets together.
- A group's locks and entries have fixed limits, and a follower has no say in them. Sixty importers can fill them in all groups of a node.
- A second key filter exists while the first is replaced.

## The creep under expiry

Earlier runs of 20 minutes with expiry grew by a few percent. One more such run had three nodes with 512 MiB, 60 ranges and 500 transfers/s, and no failure or violation.
The nodes had 221 to 237 MB in minutes 2 to 5, 234 to 257 in minutes 10 to 14, and 231 to 263 in the last six. So it stepped up once, and then stayed.

Five heap profiles from each end differ by about 10 MB, in buffer pools, slabs, recycled requests and the log's buffer. Those keep the size of the largest burst so far, up to their limits, and
a busy machine keeps producing larger bursts. Nothing of expiry is among them. That probably explains the earlier runs too, which had other settings and were not profiled.
