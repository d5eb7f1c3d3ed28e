# When a deleted value has left every table

**Problem.** In an idle cluster, one deleted row of 5,000 was still in a table after 300 rounds of collection. There were two causes.

- A merge excises its input, and Pebble keeps a file until all of its keys are excised. The file keeps the dropped value, or one that an earlier merge had only moved.
- Sparse garbage was merged densest first, so under load a single row might never get its turn.

| Option | Why not |
|---|---|
| Rewrite the whole store every day | 12 MB/s at 1 TB, which doubles the write amplification at the peak load |
| A bound only for deletions, from a new property of the tables | An overwritten value must go too, and so must that of a key which was deleted and inserted again |
| A cursor that goes round all garbage | Its position is lost in a restart, so a node that restarts daily never reaches the last keys |
| Mark only the inputs of a merge that drops a row | It misses the file from which the value was moved before its deletion |
| **Oldest first, by the timestamps that the tables already have** | Built |

A merge of all tiers leaves no due garbage in its keys, so no key is merged twice before a given value gets its turn: one pass. Each drop then marks all partly excised files, and those
queue in the same order: a second pass. A restart marks them all, at the head of the queue. The rate stays 1 MiB/s, and rises above 630 GB so that a pass takes 7 days.

The bound assumes that the merges reach their rates, and that the disk is not full. Dense garbage keeps its own, faster merges.
