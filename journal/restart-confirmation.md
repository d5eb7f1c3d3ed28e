# When a restarted replica counts

## Problem

Node c is down while a and b commit. Both stop, b's last batch gets a flipped bit or b returns with an older copy, and b and c
start first. They elected a leader without the commit. When a returned, Raft reported its committed prefix as matching, and
`status` said healthy.

## Why the checks missed it

- Any peer that had seen no later log position verified a node, also one that had been down.
- The simulation ran two seconds without faults after each disk copy, so every peer had proof. Its corruption overwrote the
  start of every file, which is always visible. It was built around the documented limit.
- No model had a disk fault.

## Options

| Option | Result |
|---|---|
| Compare log positions with all other voters | Rejected by reasoning. A peer persists positions every 300 ms, so an intact a can approve b, which then elects c |
| A witness's heartbeat confirms the node | The model found a 7-step counterexample of the same shape. The witness has to report its log, per group |
| The witness also persists its contacts, and vouches only for those | Built and removed. Without it the model found no counterexample: a witness that was down has restarted too, and must itself be confirmed |
| Drop a witness at the first lost connection | Rejected by reasoning. Nodes that are killed milliseconds apart would then need all three zones. The timeout is 400 ms, and only runs while a third zone responds |
| Treat every invalid last batch as damage | Rejected by reasoning. A power loss under load tears batches, and two zones must serve after it |
| Classify the last batch | Chosen. A torn batch has a whole sector of old contents. A bad header, a one-bit CRC syndrome, no zero sector in a new segment or a short file is damage |
| Recognize a copy by a marker file | Rejected by reasoning: `rsync` replaces only changed files. The node record has the inode number and birth time of the active segment. `ctime` would also change with `chown` |

The first model exceeded 4 million states. With one lagging node, and one node that keeps its witnesses, it has 93,036.

## Failures on the way

- Two intact nodes could wait for an emptied third, whose replacement needs the system group that waits. A request to join at
  a node's address therefore abandons that node, through heartbeats.
- 5 of 1,200 seeds waited forever for a voter that did not exist, because the directory had dropped it before its node created
  it. Such a node now sends an empty report.
- In 2 of 1,200 seeds a replica waits for a node whose machine is gone. That is intended, so the simulation abandons the node
  after 10 s, as an operator would.

## Measurements

| Check | Result |
|---|---|
| 200 seeds with confirmation disabled, 102 of them with a disk fault round | 3 fail, all after a restore. One has two leaseholders in one term |
| The 8 scripted cases with confirmation disabled | All fail |
| 1,200 seeds, 602 of them with a disk fault round | None of those rounds fails. Three seeds fail before it: two in a decommission, one on latency before any restart |
| `kill -9` of all nodes under load, then two zones start (8 shared cores, one run each) | Every range serves after 1.1 s with 6 nodes and 200 ranges, and after 3.8 s with 3 nodes and 20,000 groups |

## Not covered

- Damage of several bits in the last batch of a recycled segment reads as a torn write. Checksums per sector would expose it.
- An append and a delegation of a leader's previous run can reach a follower after its log report, which then lacks that entry.
  A loss also needs that leader's disk to have lost the entry.
- A rollback to before a replica's first snapshot leaves an empty replica, which accepts a snapshot without log reports.
