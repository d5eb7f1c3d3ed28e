# Overload and deadlines

**Problem.** At twice the peak with 1 s timeouts and no fault, 1,500 to 1,800 commits were ambiguous. Admission limited
the number of requests and ignored their timeouts, and no node sees the queues of the client's process.

**Why the checks missed it.** `chaos --scenario overload` used only the 5 s timeout, which exceeds the queueing time that
the fixed limits permit, and an ambiguous transfer was no violation. It now is one, and a last phase uses 1 s.

## The rule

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

## A stall is not overload

After a stall, the first commits are slow although they began with few requests in progress, so the prediction for the backlog is
far too high. The two cases differ in that a backlog shrinks by itself. An episode of congestion therefore admits 1.5 times its
initial requests, falling to zero in 2 s. A fixed delay before any rejection was considered, but at three times the peak the queue
grows by 2 s per second.

At 25,000/s on 9 nodes with `--timeout 1s`, a pause of one node for about 0.2 s and then the kill of another failed no transfer or
read. Nodes rejected 7 requests, whose retries succeeded.

## Still open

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
