# Slow nodes

## Problem

One of 9 nodes that ran 5 ms of every 205 ms cut 6,000 transfers/s to about 2,100. Every detector was a timeout on
silence: 250 ms for suspicion, 400 ms for promises and clients, 500 ms for a sync. A node that responds just within them
kept its leases, its clients and its locks.

The checks missed it because their pauses were single events, their slow disks and links were judged only by the
history, and no scenario compared latency or throughput during such a fault with that before it.

## Decision

A node samples its own lag and compares it with its peers' reports. One node decides, so leases, routers, recovery and
clients agree. docs/design/architecture.md has the rules. These alternatives were rejected by reasoning, and not built:

| Option | Defect |
|---|---|
| Shorter timeouts | Another duty cycle passes them, and distant zones fail them |
| Peers judge the heartbeat round trip | It includes distance, and misses a slow shard or disk |
| Clients judge latency | A slow leaseholder makes every coordinator look slow |
| Passive timing of event batches | A follower has no timers, so the node would look healthy once its leases are gone |
| A moving average | One long pause keeps it high for as long as a lasting fault does |

## Measurements

9 nodes and `parakv bench --rate 6000 --duration 9s --accounts 50000` shared 5 cores of a busy AMD EPYC virtual machine.
The fault lasted 6 s. The figures are commits/s at the 8 other nodes, in windows of 500 ms from its start.

| Version | Windows 1 to 4 | Windows 5 to 11 | Failed or ambiguous |
|---|---|---|---|
| 9d3c639 | 2,054, 1,986, 2,084, 2,082 | 1,070 to 6,375 | 23,793 |
| | 2,423, 2,560, 2,527, 6,459 | 5,271 to 14,168 | 104 |
| | 2,233, 2,081, 2,417, 2,253 | 1,860 to 3,756 | 21,640 |
| The slow node transfers its leases, and new requests avoid it | 2,407, 2,526, 3,404, 7,647 | 5,852 to 14,755 | 47 |
| Final, alternating with 9d3c639 | 2,372, 6,876, 9,275, 4,928 | 5,715 to 7,672 | 1 |
| | 2,372, 7,543, 8,962, 5,818 | 5,755 to 6,403 | 0 |
| | 2,382, 6,431, 10,632, 5,385 | 5,741 to 7,099 | 0 |

The second run of 9d3c639 recovered by itself, probably because a heartbeat missed its promise. The dip in the final
version's fourth window was not traced. Detection took 0.62 to 0.63 s.

With 30 busy processes on the core of one node at 4,000/s, detection took 1.3 s and no transfer failed. In
`chaos --scenario overload` with 3 and with 9 nodes, no node became slow and no lease moved.

`chaos --scenario slow-node --duration 6s`, one run each, all without a failed request:

| Flags | `lease_move_ms` | `lease_return_ms` |
|---|---|---|
| `--rate 1000` | 1,036 | 4,960 |
| `--stall-time 100ms --run-time 100ms` | 1,184 | 5,005 |
| `--slow-resource disk --stall-time 100ms` | 830 | 5,007 |
| `--slow-resource link --stall-time 100ms` | 1,094 | 4,986 |
| `--nodes 3` | 1,030 | 4,890 |
| `--groups 20000 --rate 300` | 3,705 | 5,685 |

The last run regained its throughput after 1 s. It had 9,917 elections where about 4,400 suffice, which was not traced.

## Wrong guesses

- **That the slow node can hand over its work itself.** This passed the simulation, in which computation takes no time.
  A real node with 2.4% of a core was 600 ms behind on its shards at detection. It now also lets its promises expire
  once, routers look for a successor, waiters recover its transactions, and clients move their outstanding calls. These
  four were measured only together. The expiry happens once, because a group with only slow replicas must still serve.
- **That a probe of the log can wait for an unsynced record.** An idle log with a fast disk almost never has one, so
  the last slow sample stayed, and the leases did not return.

A fixed threshold is not enough. With the peers' lag left out, all four equal-overload cases of
`TestLagWithoutAnOutlierMovesNoLease` fail.

## Busy is not slow

Once a third of the nodes lead and the others only follow, the median peer is nearly idle, and a leader at its capacity exceeds the
threshold. A node is therefore compared with the upper quartile, and may lag by three times its own standing delay, up to 36 ms. A paused or
throttled node reports no standing delay, so its threshold stays. In 12 runs of 9 nodes at the peak and at three times the peak, no node
became slow. The earlier rule had none in its 3 runs either, so only the unit test shows the difference.

## Cost

The samples wake the control loop and each shard 20 times per second, also on an idle node, and each node sends 10
reports per second within its zone. Their CPU time was not measured. A transfer does no additional allocation.

[failover-timeline.md](failover-timeline.md) shortened the reactions later, and [fastest-two-of-three.md](fastest-two-of-three.md) covers slow disks.
