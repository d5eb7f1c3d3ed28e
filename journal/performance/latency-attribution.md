# Attributing the p99 to stages

The p99 is several times the round trip R, and histograms of single steps did not say why. A transfer waits for the slowest of about
6.6 groups, so a step's own p99 is not its share of the transfer's. [disk-traffic.md](../storage/disk-traffic.md) had blamed the disk.

## Design

| Option | Result |
|---|---|
| Log spans on every node, and join them later | Not built. It needs synchronized clocks, and each node must keep every span until the slow ones are known |
| Sample transactions | Not built. The slow transaction that an operator asks about would usually have no trace |
| Carry durations in each acknowledgement | Chosen. It adds no message, equal paths of a batch are encoded once, and a commit adds only its last result to its trace |

A loop reads its own sockets, so a blocked loop looks like a slow network. The transport therefore estimates each frame's arrival from its
send time and the connection's fastest transit, bounded by the poller's previous check. A client's request has no send time, so its wait in the socket
stays in `client_network`. A loop also notices the end of a sync by polling, so the sync stages include some of its delay.

## Cost

Alternating 5 s runs of 9 memory-backed nodes, at 68b695ac and with tracing, on a contended 32-core host:

| Measure | Without | With |
|---|---|---|
| Node CPU per transfer at the peak, µs | 222, 195, 206 | 250, 197, 200 |
| Generator CPU per transfer at the peak, µs | 38, 35, 35 | 43, 37, 36 |
| p99 at 50,000/s, ms | 749, 17.8, 9.4 | 56.8, 9.2, 12.1 |
| Frame bytes per transfer in `commitbench` | 5,335 | 5,665 |

That noise cannot resolve 2%. In a CPU profile of `commitbench`'s `BenchmarkTransfer`, tracing and all coding and queueing of acknowledgements take
5.6% together at 84e02fba, and 5.6% in another run on a later commit. The same functions take 2.3% at 68b695ac, so tracing adds 3.3% and 3.3% of
the protocol's CPU time, against a target of 2%. That benchmark has no sockets, so it leaves out their cost and the transport's two clock readings per frame.

Half of that was the varints of `Path.Code`, whose lengths the branch predictor cannot learn. With two bytes per stage, that function fell from 1.7% of the profile to 0.3%, and
tracing with all handling of acknowledgements from 6.8% to 4.9 and 5.6%, on an Intel Xeon. Frames grew from 5,879 to 6,007 bytes per transfer.

## Measurements

`parakv bench --local --nodes N --rate R --warmup 3s --duration 12s [--memory-backed]` on a 32-core AMD EPYC virtual machine, with the nodes of 84e02fba. The rate is
50,000/s, or 20,000/s on 24 nodes. Disk and memory runs alternated. R was 2.4 to 2.9 ms, and no transfer failed or was wrong.

**The host was contended.** The virtual CPUs waited 129, 69 and 16 s in the three disk rounds, and 97, 28 and 13 s in the memory rounds, of about
60 s each. Earlier runs of ffcd78c had a memory-backed p99 of 7 to 10 ms on 9 nodes and 20 ms on 60, under half of these. So use the shares, not the totals, and
take the first 60-node runs as overload. The runs are also too short for steady merges.

Mean milliseconds of the transfers from p98.75 to p99.25, one row per run. A loop is its queue and its work, and the client includes the generator.

| Nodes | p99 | Client | Coordinator loop | Pacing | Leader loop | Follower loop | Syncs | Network | Locks | Other |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 9, disk | 31.0 | 7.3 | 1.8 | 2.6 | 9.8 | 0.5 | 6.0 | 2.9 | 0.3 | 0.0 |
| 9, disk | 16.9 | 3.5 | 0.7 | 1.6 | 1.5 | 0.3 | 6.1 | 2.7 | 0.4 | 0.0 |
| 9, disk | 22.4 | 3.6 | 1.1 | 3.6 | 3.9 | 0.4 | 6.8 | 2.7 | 0.4 | 0.0 |
| 9, memory | 21.9 | 9.3 | 1.2 | 1.6 | 5.8 | 0.6 | 1.1 | 2.3 | 0.1 | 0.0 |
| 9, memory | 16.2 | 4.8 | 1.3 | 1.6 | 4.9 | 0.5 | 0.8 | 2.2 | 0.1 | 0.0 |
| 9, memory | 21.7 | 3.8 | 2.5 | 3.1 | 8.5 | 0.7 | 0.7 | 2.4 | 0.1 | 0.0 |
| 24, disk | 14.8 | 1.6 | 0.8 | 1.8 | 2.9 | 0.4 | 4.2 | 2.4 | 0.7 | 0.0 |
| 24, disk | 13.8 | 1.4 | 0.7 | 1.8 | 2.8 | 0.4 | 3.6 | 2.4 | 0.7 | 0.0 |
| 24, disk | 11.5 | 1.4 | 0.8 | 1.5 | 2.1 | 0.3 | 2.1 | 2.5 | 0.7 | 0.0 |
| 24, memory | 11.0 | 1.9 | 1.2 | 1.7 | 2.0 | 0.7 | 0.8 | 2.2 | 0.4 | 0.0 |
| 24, memory | 10.8 | 1.5 | 1.1 | 1.8 | 2.5 | 0.7 | 0.7 | 2.3 | 0.4 | 0.0 |
| 24, memory | 14.9 | 2.1 | 1.5 | 2.3 | 5.2 | 0.7 | 0.7 | 2.3 | 0.1 | 0.0 |
| 60, disk | 255.1 | 134.3 | 25.5 | 18.9 | 47.9 | 8.8 | 12.9 | 3.5 | 0.1 | 4.0 |
| 60, disk | 70.0 | 23.2 | 5.1 | 11.5 | 15.9 | 2.4 | 7.7 | 2.6 | 1.4 | 0.1 |
| 60, disk | 30.0 | 5.8 | 2.6 | 6.3 | 5.7 | 1.2 | 4.2 | 2.4 | 1.9 | 0.0 |
| 60, memory | 320.5 | 114.5 | 11.7 | 23.1 | 116.9 | 12.5 | 9.7 | 4.2 | 0.3 | 28.8 |
| 60, memory | 47.7 | 25.1 | 3.6 | 4.9 | 8.1 | 1.8 | 1.5 | 2.4 | 0.2 | 0.1 |
| 60, memory | 51.8 | 9.4 | 8.5 | 9.1 | 16.1 | 3.5 | 2.1 | 2.6 | 0.4 | 0.1 |

The transfers from p45 to p55, in the third round:

| Nodes | p50 | Client | Coordinator loop | Pacing | Leader loop | Follower loop | Syncs | Network |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 9, disk | 6.7 | 0.6 | 0.5 | 1.0 | 0.7 | 0.3 | 1.6 | 2.1 |
| 9, memory | 6.5 | 0.7 | 0.5 | 1.0 | 1.1 | 0.4 | 0.7 | 2.1 |
| 24, disk | 5.8 | 0.4 | 0.2 | 0.8 | 0.4 | 0.2 | 1.8 | 2.1 |
| 24, memory | 6.3 | 0.7 | 0.5 | 1.0 | 1.1 | 0.4 | 0.6 | 2.1 |
| 60, disk | 15.6 | 1.7 | 1.4 | 3.8 | 2.3 | 0.9 | 3.1 | 2.3 |
| 60, memory | 19.7 | 2.7 | 2.4 | 4.3 | 4.6 | 2.0 | 1.3 | 2.4 |

## What this says about each proposed design

| Design | Evidence |
|---|---|
| Nothing long on the commit's loop | **For, first.** Without the disk, the leader's loop is the largest stage within the nodes at the p99, in every run. On 9 nodes it grows from about 1 ms at the median to between 4.9 and 8.5. `leader_pacing` grows with it, because a late loop also proposes late |
| Pace by spare CPU | **For.** Pacing is a quarter of the median on 60 nodes, and 1 ms on 9 and 24. It is at most about a fifth of the p99, so it cannot reach the target alone |
| No collection or hand-offs under load | **For.** The client side takes 3.5 to 9.3 ms of the p99 on 9 nodes, against 0.6 at the median. `generator` and `client_receive`, about half of that or more, involve no node. The trace cannot tell collection from a lack of cores |
| Resolve by batch | Indirectly for: it removes work from the leader's loop |
| One log per triple | No direct evidence. The groups of a loop already share frames and syncs, so it can only shorten the loops' work |
| Followers build no locks | Against as a direct gain: the follower's loop is under 0.8 ms on 9 and 24 nodes, since the faster follower suffices. It helps only by freeing loops that also lead, and shared cores |
| Use small machines fully | Not measured |

On disk, syncs take 6 to 7 ms of the p99 on 9 nodes, which none of these designs removes. Locks, admission and the network explain little.

The loop stages are elapsed time, so they do not separate long work from preemption. [loop-stalls.md](loop-stalls.md) does, and refutes the first row above.
