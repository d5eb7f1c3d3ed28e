# Go's heap on huge pages

## Problem

No function of the commit path has over 3% of its CPU time, and each costs about twice as much among 60 processes as among 9. A collection comes only every
few minutes, so the few megabytes of pooled objects, tables and buffers lie scattered over up to 600 MiB of garbage. With transparent huge pages set
to `madvise`, that heap has small pages, and a TLB miss in a virtual machine walks two page tables.

An earlier [resident heap with huge pages](unproven-mechanisms.md) was deleted, because alternating runs could not resolve less than about 8%.

## Method

The variants ran **at the same time** as separate memory-backed clusters on the same four cores of a busy Intel Xeon virtual machine, which resolves about 1%. Cells are the
nodes' CPU time per transfer in µs, from one run of 10 to 20 s. Compare only within a row.

- **Peak:** `--nodes 3 --groups 18 --rate 0`, which has the 6.6 Prepares and the large batches of 9 nodes.
- **Paced:** `--nodes 6 --groups 60`, two loops, a fixed interval of 4 ms and 1,200 to 1,500 transfers/s, which has the single-item messages of 60 nodes.

## Options

| Variant | Setting | Without | With | Verdict |
|---|---|--:|--:|---|
| A resident heap on huge pages, without collections | `commitbench`, peak and 50,000/s | 190, 245 | 171, 211 | The first sign. One process runs 18 loops there, which exaggerates it |
| The same | 3 nodes at 3,500/s | 264 | 263 | No gain. It nearly ended the attempt |
| The same | Paced | 694, 739 | 670, 695 | With 6 to 11% more frames |
| A resident heap on small pages | Paced | 694 | 685 | Page faults are the smaller part |
| The program's text collapsed to huge pages | Paced | 739 | 743 | No gain. The file system may already map it so |
| `MADV_COLLAPSE` of the first 64 MiB, every 2 s | Paced | 694 | 672 | A first collapse took up to 22 ms, under the lock of the address space |
| Advice for the first 32 MiB; 64; 512 | Paced | 699 | 689; 683; 664 | The creation of the accounts leaves 100 MiB of garbage before the pools grow |
| The same for 32 MiB; 512 | Peak | 191 | 191; 176 | So the advice must cover the whole headroom |
| **Advice for 1 GiB, and a goroutine that faults ahead** | Paced; peak | 1,032; 176 | **963; 161** | Kept: 7 and 9% |
| **The fallback by CPU time and frequency**, added to that | Peak | 184 | **178** | Kept: 3% |

On a 32-core AMD EPYC machine with a contended host, three alternating runs of 6 s of the resident variant took the peak of 9 nodes from 197, 231 and 208 µs to
195, 199 and 196. That is within that host's noise.

## Design

The runtime maps its heap anew as it grows, which drops any earlier advice. So a node allocates the region at its start without touching it, frees it, and then advises it.
Nothing becomes resident before the heap needs it, apart from up to 8 MiB that a goroutine faults ahead, so that an event loop rarely clears 2 MiB itself.
A first version led by 16 MiB, and the sizing of the heap took its reservation for load, so a nearly idle node had 120 MiB resident instead of 100.

If the hypervisor backs memory on first use, a fault blocks its core for [13 to 23 ms](../storage/store-stalls.md), so there is a fallback to small pages. It used to follow one fault with
over 2 ms of elapsed time, which any preemption caused, so the store's buffers lost their huge pages in every run. It now takes the thread's CPU time, and three slow faults in a row or over a fifth of all.

## The price in memory

A nearly idle node peaked at 146 MiB resident instead of 120. After a load, the runtime releases the pages between the surviving objects, and `khugepaged` filled
them again at about 1.3 MiB/s. So a heap that has shrunk now has huge pages only up to 64 MiB beyond its size. Resident MiB of one node after 20 s of load, in one run each:

| Variant | After 120 s | 200 s | 240 s | 280 s | 320 s |
|---|--:|--:|--:|--:|--:|
| cead745a | 482 | 482 | 481 | 481 | 483 |
| Advice for the whole region | 522 | 521 | 552 | 606 | 659 |
| Advice that follows the heap | 530 | 527 | 550 | 575 | 575 |

## Open

- A burst of allocation passes the goroutine, so on such a hypervisor a loop can meet slow faults for up to 200 ms before the fallback. That was not provoked.
- After an idle period, the heap grows back into partly resident pages, which stay small until `khugepaged` reaches them. The gain in such a second period of load was not measured.
