# A hot spot that moves on

**Problem.** Each commit created `payment/N` and updated a payment of the last 10 s. At 2,000 commits/s on six nodes, placement added 14 ranges per 20 s without end. Ascent was detected
only within a sample of 2 s, in which a window of 10 s looks stationary. Ranges never merge, so that reaches the limit in 16 days.

| Option | Verdict |
|---|---|
| Take boundaries from a sample that is minutes old | Not built. The estimator forgets at each split and move, which is when it matters, and a window longer than that age still splits |
| Back off beside small, idle ranges that splits have created | Not built. It would also block an unrelated prefix next to that debris |
| Never split a range with a frontier by load | Not built. `balance/` would stay in one range with an ascending `audit/` for ever, since a split by size falls within the audit rows |
| Split such a range only ahead of its frontier | Chosen |

A frontier is one gap between adjacent keys of the older half of a sample that receives a tenth of the newer half, and twice as much as any other. That holds for any length of the window. Keys ahead of the
frontier are not its trail, so one split there frees them. Keys behind it are separated by the splits by size, which come sooner the higher the load is.

Several similar frontiers are a sharded prefix, whose splits last, and count as none. A range that no split has touched is exempt, because a new cluster has all prefixes in one range and needs its scatter at once.

**Result.** The same load for 140 s gave 20,000 ranges, and then 20,006 in all seven samples. Before, it reached 20,097.

**Limits.** A sequence whose new keys are under a tenth of its requests is not recognized. The hot window stays on one node, as a plain ascending sequence does.
