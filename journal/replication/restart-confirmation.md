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
  a node's address therefore abandoned that node, through heartbeats. The review below narrowed that.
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

## Defects that a review found

A model that wrote none of the above reviewed it.

| Defect | Fix | Options not built |
|---|---|---|
| An append and a direct acknowledgement of a leader's previous run committed an entry after the follower's report. Frames of a superseded clone counted too | Frames carry the incarnation, and shards drop those of a superseded run. A peer reports once the new run is durable. A heartbeat reply passes the same run check as a heartbeat | A fence at the reported term misses a follower that had not reached the leader's term |
| A rollback to before a replica's first snapshot gave a deposed leader a lease. The script read 100 instead of 110 | A new replica on a restarted node needs the reports of both other zones. A move to such a node therefore waits while a zone is down | Confirming after the snapshot is too late, because its acknowledgement carries the promise |
| An empty store at a node's address abandoned that node, whose volume might only be unmounted | A join names the store that its data directory has quarantined, and only that ends the wait. A wiped disk needs the operator | Without any automatic step, the original fault would leave the two intact nodes waiting for the quarantined one |
| Zeros, or several damaged bits in a recycled segment, read as a torn batch | A checksum in every sector, also in pre-written ones, for 0.8% of the log's bytes. It replaces the one-bit syndrome and the search for zeros | Erasing recycled segments doubles the log's writes. A marker after each sync costs a second write |
| A snapshot replaced contradicted entries | Checkpoints and offers carry the entries at the last 32 term changes | |
| Two replicas reused a term that only the third knew, so different entries had one index and term | A replica that lacks a voter's report and finds no leader skips a random number of terms | A fixed number collides if the lost history has skipped too |
| A recycled segment lost its file ID. Every later restart looked like a copy and waited for all three zones | The ID is kept. The simulation missed this because its file IDs were zero, and the runs with processes evidently ended before a recycled segment became active | |

The test of the delayed acknowledgement first passed without its fix, because the follower had already campaigned.

The three seeds that failed above had two causes. A decommissioning node that returned left the store that had joined at its
address listed as active, and placement waited for that store. A peer dropped its responses to a node that its directory did not
list yet, and the call was re-sent only after 1 s. A later seed activated a decommissioning node whose address another store had.

## Proof of continuity

The rule above treated every restart as a possible rollback. Two nodes with intact disks then waited for the third after a
staggered clean shutdown, and after kills with at most one process down at a time. The checks missed it because the simulation
restarted every node before it required progress, and the model's progress property allowed all nodes to start. The word
*witness* above is now *contact*.

| Option | Result |
|---|---|
| A flag for a clean stop | Rejected by reasoning: an older copy has the flag too, and a kill has none |
| Boot ID, and the segment's change time against the time in its last batch | Rejected by reasoning. It needs a tolerance: a stalled write exceeds a small one, and a quick overwrite in place fits in a large one |
| The log's end in shared memory | Not enough: two copies can reach the same position with different batches |
| The last batch's end and checksum in one word of shared memory | Chosen for kills. It is exact, costs one store per sync, and also exposes a volume snapshot within one boot |
| The same with each segment's file ID and change time, in a file written at a clean stop | Chosen for reboots. The shared word overrides it |
| Remove the shared word at a clean stop, to leave nothing in `/dev/shm` | Rejected: a snapshot of the stopped volume would pass as current |
| One flag per node for "all replicas were confirmed" | Rejected by reasoning: a new replica can install its snapshot before the flag is durable. A mark per replica is in the store, before its checkpoint |
| A replica with proof is simply confirmed | The model found an 8-step counterexample, for a fault that was safe before: it vouched for a peer whose disk was rolled back to before its own stop. It now vouches only after a mutual contact, or once it has caught up |

The model keeps its excluded fault unchanged, and has 508,501 states. Each of its 11 rules is necessary, so the contacts and the
log reports stay, for power losses. Only the node-wide end of a contact is gone: a third zone's response now ends it for the
groups of that responder.

Three more faults of the earlier rule: no report set `HasLeader`, so a restarted follower deposed a healthy leader; a voter with
a stalled shard was never suspected, so a replica waited for it; and an abandonment expired during a slow snapshot.

One scripted test began to fail, because it read in the millisecond in which a lease began, before the router's next probe.
The test of per-group contact passed without its rule once groups had disjoint triples, and now uses four nodes.

## Snapshots across a reboot

Proof of continuity had opened two cases that the earlier rule caught by waiting: a snapshot of a cleanly stopped volume that is restored across a reboot,
and an original whose copy has run on another machine. I had called both undetectable. A model without a protocol, whose nodes store every event, shows that
a rollback is undetectable exactly if the *whole machine* returns and the reachable peer has heard of no erased event. The two cases were wider than that.

| Option | Result |
|---|---|
| Each restart writes its incarnation to a file outside the data volume | Chosen. It closes a restored data volume on the same machine, for two syncs per restart. It is written after the store has that incarnation, so an intact disk is never below it |
| Something new for the original of a file copy | Not needed, which a scripted case now shows. The copy counts only after both other voters have durably recorded its run |
| The machine's ID in the record of a clean stop | Rejected by reasoning: an intact volume that is attached to another machine, as when a container is rescheduled, would wait |
| Peers relay the runs that they know | Rejected by reasoning: it helps only if the lagging node hears from the third but not from the restarted one, and still lacks the commit |

## Not covered

[run-number-guard-fails-open.md](../bugs/recovery/run-number-guard-fails-open.md) replaces the run number, corrects the conclusions above, and has the two cases that remain.

## Waits after staggered power losses, checked again

A model that wrote none of this looked for a wait that could end without opening a loss, and found none. Without proof of continuity, every state of a disk may be a
restored one, after which its node committed with the absent voter. The indistinguishability model shows that the two running nodes cannot tell. So each state in which they serve
is one in which some rollback loses commits.

| Candidate | The loss that it would open |
|---|---|
| The log records that both peers were silent when it ended | The absent voter returned after that state, and the two committed |
| The two running logs end at the same entry | That is the original fault: the lagging replica has exactly the restored state |
| The absent voter had reported the restarted node as silent | The node was only cut off, and returned after the other had stopped |
| The run record is synced with every batch | A snapshot of the whole machine restores it too |
