# Two event loops on small machines

## Problem

A node with 2 or 3 cores has one event loop. Three nodes on six cores saturated with four of them busy, and an earlier measurement had 25,800 transfers/s with `--shards=2` against 20,800.

## Attempt

Commit 54f76a10 made two loops the default from two cores. Each value is one closed loop of 2 or 3 s on the disk, with 100,000 accounts, and with the generator on the same six
cores of an AMD EPYC machine. The host was contended in the first two rounds.

| Variant | Transfers/s | Node CPU per transfer, µs |
|---|---|---|
| ffcd78c: one loop on a core of its own | 22,500, 24,400, 46,300 | 182, 177, 92 |
| Two loops on shared cores | 21,500, 25,500, 41,300 | 217, 179, 114 |
| The same commit with `--shards=1`, which also shares the cores | 21,400, 22,400, 39,400 | 178, 169, 94 |

Two loops beat one on shared cores by 0 to 14%, but not the earlier default, and they cost more CPU time. So the default is restored. The second loop doubles the frames, and
leaves too few cores to dedicate any.

A first comparison on seven cores measured nothing, because a local node already has two loops there.

**Open:** the generator took a sixth of the cores here, so machines of their own may gain more. The last row may also show a cost of [the controller](../performance/pacing-by-queueing.md): it paces a
saturated loop, which the old rule did not. The peak of 9 nodes is 5% below that of ffcd78c in two pairs of runs, with one core less in use.
