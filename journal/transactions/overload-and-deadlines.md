# Overload and deadlines

**Problem.** At twice the peak with 1 s timeouts and no fault, 1,500 to 1,800 commits were ambiguous. Admission limited
the number of requests and ignored their timeouts, and no node sees the queues of the client's process.

**Why the checks missed it.** `chaos --scenario overload` used only the 5 s timeout, which exceeds the queueing time that
the fixed limits permit, and an ambiguous transfer was no violation. It now is one, and a last phase uses 1 s.

## First design: predicting latency (removed by 9f27888)

Client and node predict latency from recent commits and the requests in progress (`internal/base/congestion`), and reject what
would take more than a tenth of its timeout. On 3 nodes and 5 cores, 50f50c1 cut ambiguous commits from 25,612 to 0 and raised
commits from 2,708 to 9,295/s, at 48,400/s offered and a peak of 16,136/s. That was not enough on 9 nodes.

Each figure is one run of 6 or 7 s on 32 cores, with 100,000 accounts and `--timeout 1s`. Other changes raised the peak meanwhile.

| Version | Peak/s | Offered/s | Committed/s | Ambiguous |
|---|---|---|---|---|
| 50f50c1 | 59,958 | 280,000 | 28,775 | 8 |
| + a cheaper generator, and the backlog allowance | 63,816 | 240,000 | 50,412 | 5 |
| + half of the timeout reserved under overload (not kept) | not measured | 240,000 | 31,623; 45,185 | 0; 4,399 |
| + the five changes below (78e82f2) | 68,685 | 240,000 | 66,528; 48,539 with 6 generator processors | 0; 0 |
| The same, later | 85,423 | 256,269 | 78,865; 64,988 | 0; 0 |

The five changes were measured only together:

- **Reads are rejected too.** They count as requests in progress, so unlimited reads displace commits.
- **The client is stricter than the nodes.** The larger reserve shortened the timeout that nodes saw, so they rejected first:
  over 620,000 requests per run, against 5,500 to 36,000 now.
- **Only the ID's deadline is shortened under overload.** A late batch starts its abort earlier, and the request keeps its timeout.
- **Every attempt is checked,** because a retry has less time left.
- **A generator worker yields after 16 arrivals.** In the run with 4,399 ambiguous commits, workers returned 0.2 to 0.6 s after
  their deadlines. The likely cause is that workers whose calls failed at once never yielded. No rule helps a process that
  does not run its callers.

With the 5 s timeout, overload commits 75% and 79% of the peak (4 s runs), short of the goal of 80%. The first two seconds of one run
were the slow ones, while the longer queues filled. A tighter limit for long timeouts was not tried, because it could reject the backlog
of a zone outage.

### A stall is not overload

After a stall, the first commits are slow although they began with few requests in progress, so the prediction for the backlog is
far too high. The two cases differ in that a backlog shrinks by itself. An episode of congestion therefore admits 1.5 times its
initial requests, falling to zero in 2 s. A fixed delay before any rejection was considered, but at three times the peak the queue
grows by 2 s per second.

At 25,000/s on 9 nodes with `--timeout 1s`, a pause of one node for about 0.2 s and then the kill of another failed no transfer or
read. Nodes rejected 7 requests, whose retries succeeded.

### Where it ended

After the commit path's rebuild raised the peak to about 128,000/s, one run at three times that had **573 ambiguous commits**
(3f59f2b, `bench --local --rate 390000 --duration 8s --timeout 1s`). It committed 56,412/s, and the ledger was right. The
generator started transfers 1.9 s late at p99, so its process was starved as in the run with 4,399. That is not proven to be the cause.

## A minimum time for every commit

**Problem.** Without any fault or load, 47 to 98% of commits with 10 ms left were ambiguous. Every reserve was a fraction of the
time left, but an abort needs a fixed time: up to 10 ms until the coordinator's timer, and one replicated command.

**Why the checks missed it.** The simulation counts any timeout below 1.5 s as lost contact, and `chaos` only used timeouts of 1 s and more.

| Option | Verdict |
|---|---|
| A fixed minimum in the client | Wrong for distant zones, slow disks and gRPC callers |
| A minimum from recent commit latency | Lock waits and stalls raise it, and once it rejects everything it gets no samples |
| Heartbeat round trips and the lag probes (first attempt) | With 40 ms syncs on an idle cluster, a commit with 44 ms responded after 112 ms: the probe of an idle log rarely meets a sync |
| The same with two durations of the last sync | A commit with 108 ms responded after 149 ms, because an abort also waits for syncs in progress |
| The same with four (kept) | Every response is within its timeout, from 1 ms to 1 s, with 30 ms between zones or 40 ms syncs, with and without a lock wait |

The node decides, because only it knows the cluster's round trip. The client only withholds a commit whose rejection could not
return in time, also if it has waited in the connection's queue. A relative timeout hides the time spent in sockets, so the commit step
now carries a deadline in cluster time, as a batch's ID always did. A raw gRPC caller whose deadline is shorter than its own
round trip to the node still gets `DEADLINE_EXCEEDED`; the node starts no commit below the minimum.

A pause of the client's own process had the same effect: its timers fired before its receiver read the responses. Three pauses of
1.1 s at 8,000 transfers/s with `--timeout 1s` made 144 commits ambiguous, and none once the receiver got eight more turns. It does not
cure a starved process (see the end).

## A backlog at its steady cost

Three nodes on 8 shared cores, 10,000 transfers/s, one run each. `--zone-delay 100ms` stands for a backlog, at 220 to 250 ms of latency.

| Per transfer, or share of a node's CPU | 1 ms | 100 ms before | 100 ms after | Change |
|---|--:|--:|--:|---|
| Pushes | 0.017 | 5.17 | 0.25 | A budget per loop and coordinator for transactions without waiters |
| `Router.Tick` | | 7.5% | not measured | A call to a healthy node is checked every 100 ms, not every 10 |
| `FindReadBlocker` | | 3.0% | not measured | A fresh read of a hot key takes the newest add without visiting the others |

The remaining pushes are presumably for locks with waiters, which a longer lock lifetime makes more common. The sweeps of the leaseholder and the
coordinator also skip a transaction without touching it; they took 2.3% and 0.9% afterwards. CPU per transfer varied too much
on that machine to compare (336 to 451 µs).

One message that lists all old transactions of a coordinator was considered. It still costs a lookup per lock, and nothing is saved
with one group per range. Asking only about the oldest lets one long transaction hide the abandoned ones.

## One controller

**Problem.** Three rules reacted to commit latency, which also rises in a fault. At half of the peak, a pause of all nodes for 1 s
failed 2,800 to 23,800 transfers that had seconds left. docs/design/architecture.md has the rules that replaced them.

Nine nodes on 32 cores: a closed loop, then three times its rate with `--timeout 1s`, then half of it with a pause of all nodes
for 1 s, and with one node that runs 30 of every 330 ms. Three runs each. The host took up to 1.3 cores.

| Version | Overload, % of the peak | Ambiguous | Failed in the pause | Failed with the slow node |
|---|---|---|---|---|
| Latency prediction (8a5d0c0) | 52, 45, 78 | 0, 726, 0 | 2,845; 23,767; 3,512 | 0; 15,436; 12,406 |
| Window and queue (587728c) | 82, 85, 83 | 27, 1, 13 | 24,330; 0; 0 | 11,790; 0; 0 |
| + shedding only with a critical queue (97e258a) | 89, 98, 91 | 0, 3, 1 | 24,258; 0; 0 | 0; 0; 0 |
| The same with a target of 3 ms | 75, 90, 107 | 3,776; 29; 0 | 0; 3,466; 0 | 0; 0; 0 |

The first two rows compare with the closed loop before the overload, and the others with the mean of the loops before and after it,
so their percentages are not comparable. The first row also has an older generator, which did not limit its own concurrency.

0cc8b05 was measured only on 3 nodes and 8 shared cores. Three overloads committed 81%, 87% and 114% of the adjacent peaks, with none
ambiguous. Their first second was low and the others near the peak. A pause and a slow node failed no transfer.

### Wrong guesses

- **That larger batches are more efficient.** On 3 nodes, a closed loop of 3,000 clients committed 24,700/s, and one of 768 committed
  28,500/s. Under overload a target of 12 ms gave about 90% of the adjacent peaks at a median of 120 ms, and 3 or 6 ms gave about 94% at 65 to 78 ms.
- **That a reported delay is queueing.** Sixty nodes on one machine failed 50,000 to 193,000 transfers at 50,000/s (7e85c3d), where the
  earlier rules had failed none in one run. Of the reports above 6 ms, 74 to 96% came from loops, probably preempted ones, and the rest from the shared disk. With the
  floor by Little's law, two runs failed none; a third, in which the host took 7 cores, failed 124,000.
- **That overload ends when rejections do.** The client's limit stops most rejections, so both sides forgot the overload every
  500 ms, and the queue flooded again. Nodes rejected one request per commit instead of about 0.1.
- **That the client's limit should then last while it is reached** (587728c). On 60 machines, one stall of 2 s collapsed it to 4, and it
  failed 10,000 to 20,000 calls/s per client for 8 more seconds. It now ends after 250 ms, within the node's 500 ms, so the node renews it without a flood.
- **That an overloaded loop may keep a lower least window than the others.** At a delay that others cause, it then loses its share: 4% of the
  capacity in the model, and over 40% once it returns to the normal floor after losing a fifth of its throughput. One allowance of 75 ms for both states
  also removes the asymmetry, but raised the model's latency under overload from below 200 ms to 300 ms.
- **That the highest report of a round trip is the standing delay.** In a model with 300 ms of round trip, requests start in bursts,
  and the window collapsed at half of the capacity. It now takes the lowest of the round's intervals.
- **That the worst node should set the window.** This was changed by reasoning: the window would hold one starved node at the target, so that it
  never counts as slow, and the cluster would run at its pace.

The client does not queue calls at its cap. It would need the nodes' distinction between a stall and overload, and the nodes would
no longer see the excess. The cap is four times higher instead, and a limit per connection follows the node's rejections.

### Still open

[ambiguity-at-the-deadline.md](ambiguity-at-the-deadline.md) and [fair-admission.md](fair-admission.md) later took up the last three.

- The floor keeps the window from lowering throughput, so a store's backlog only stops its growth.
- On 3 nodes of 2 cores at 12,000/s, with one node running 50 of every 350 ms, one run of three failed 35 transfers. Its p99.9 was 3.5 s,
  against 1.7 and 2.0 s. The cause was not traced.
- A starved client still gets ambiguous commits: 0 to 11,700 in 2 s at 70,000/s offered from one shared core. Yielding before each extra turn,
  and waiting until the turns were prompt again, gave 0 to 10,500, so neither was kept. The cause was not traced.
- The first two seconds of an overload commit 50 to 95% of the peak on 3 nodes with a generator on two shared cores. In one trace a node got no request for
  about 0.4 s. The scenario's new check of throughput failed a run of 1 s with 49%, and now applies from 4 s. Fewer retries of late calls did not help.
- After a pause of all nodes, the client resolves and repeats every outstanding commit, so the backlog drains in 2 to 3 s instead of 1.
