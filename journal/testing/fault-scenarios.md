# Fault scenarios on real processes

The simulation checks the protocol but cannot show how long a failover takes, how the Go client reacts, or what a
recovery costs. `parakv chaos` measures those and checks the client history in the same run.

All figures: 60 nodes, 20,000 ranges, 1 ms between zones, `--rate 300 --duration 5s`, one 32-core virtual machine. Other
builds and tests ran on it throughout (load average 55 to 120), so timings are pessimistic and vary by a factor of two.
Counts are stable. Each figure is one run, and every run is listed. "Default" is 120 groups and "per range" is 20,000.

## Stranding 3,000 transactions

A commit is STAGING for a few milliseconds, so a kill under load strands a handful. Only the last option was built.

| Option | Verdict |
|---|---|
| Delay or partition the coordinator | Its heartbeats stop too, so recovery starts before the kill |
| Drop its Decide requests | It hands each transaction to recovery after 2 s, less than it takes to send 3,000 |
| Drop Prepares at random | The re-send after 1 s lands them |
| Drop its Decide requests and Stale answers, and one Prepare chosen by the transaction's nonce | Holds until the attempt's deadline, with both outcomes |

The stranded transfers have their own accounts, and the other writers avoid their coordinator. Otherwise reads would
wait for the injected fault and not for the recovery.

## Coordinator crash

Every run had 3,070 to 3,100 STAGING records, about half of each outcome, 0.99 to 1.00 recoveries per transaction and no
violation. "After" includes the three fixes below.

| Layout | Failure | Readers | Stall before (ms) | Stall after (ms) | Messages before | Messages after |
|---|---|---|---|---|---|---|
| Default | kill | 50 | 724 | 635 | 53,623 | 46,934 |
| Default | kill | 500 | 913 | 611, 1,175 | 76,543 | 51,056, 57,815 |
| Default | pause | 500 | 982 | 888 | 109,384 | 55,520 |
| Per range | kill | 50 | 1,099 | 915 | 68,152 | 54,323 |
| Per range | kill | 500 | 1,897 | 1,582, 1,780 | 86,074 | 65,919, 68,611 |
| Per range | pause | 500 | 1,447 | 1,503 | 129,769 | 62,458 |

About 41,000 of the messages are the queries and resolutions themselves. The runs of 1,175 and 1,780 ms used 18.0 and
31.5 s of node CPU time, or 0.56 and 0.98 s of the whole machine. So the stall is limited by CPU, and one group per range
misses the target of one second here. Messages still grow by 9 to 26% from 50 readers to 500: a slower recovery lets
more leaseholders pass their delay and ask for it.

## Defects found

1. **Readers added messages.** A lock with a waiter pushed its coordinator every 100 ms, and requested a recovery at once
   although the record's leaseholder had started it. The push interval is now half the lock's age, and waiters also
   observe the recovery delay, raised from 100 to 200 ms. The cost is up to 200 ms for a waiter on a failed coordinator's
   transaction that has no record, which is less than a lease failover.
2. **Clients stayed with an isolated zone.** With one zone partitioned, 80 requests timed out after 5 s, because its nodes
   still answered pings. A node that reaches neither other zone now ends its client streams. Service resumes in 465 ms.
3. **Suspicion timeouts added up.** With one zone paused, a read stalled for 1,216 ms. A recovery passes three nodes, and
   each suspects its silent target only 350 ms after its own first call. The router now asks a group's other replicas once
   a call is 50 ms old, and the stall was 703 ms. The cause was read from the code and not traced, and the three fixes
   were measured together.

## Other scenarios

No run had a violation or an unresolved transaction, apart from defect 2. The per-range column, `overload` and the
paused and partitioned zone were measured after the three fixes, and the rest before them.

| Scenario | Figure | Default | Per range |
|---|---|---|---|
| `large-transaction` | Commit after 12 and 500 paced writes (ms) | 6.5, 7.0 | 3.9, 4.1 |
| | The same in one burst (ms) | 8.3, 21.9 | 5.1, 13.2 |
| | With a follower that syncs in 100 ms (ms) | 21.8 | 5.4 |
| | Lease moves, replayed writes | 189, 77 | 491, 57 |
| | Recovery frames for 58 nodes: query, reply, resolve, reply | 58, 58, 58, 113 | 58, 58, 58, 113 |
| `late-query` | Of 112: committed at the coordinator, then expired; aborted | 112, 112; 0 | 112, 112; 0 |
| `zone-outage` | Longest stall after kill, pause, partition (ms) | 444, 703, 465 | 1,376, 553, 678 |
| `majority-loss` | Longest stall on other ranges; data group, system group (ms) | 165, 247 | 430, 351 |
| `disk-loss`, `disk-rollback` | Repair (s) | 1.0, 1.0 | 7.3, 11.6 |
| `clock-skew` | Error of cluster time at offsets up to a year (ms) | 7 | 11 |
| `random`, 30 s | Faults | 32 | 15 |
| `overload`, 5 s | Closed loop, then open loop at three times that (commits/s) | 12,957, 17,264 | 3,437, 7,811 |
| `overload`, 15 s | The same | 11,420, 8,052 | not run |
| | Node memory after each loop (MB) | 294, 303 | |

## Open

- **Overload is not shed on 60 nodes.** The limit of 4,096 requests per node is 21 s of work at this throughput, and the
  timeout is 5 s. The 15 s run shed nothing, kept 71% of peak and had 57,203 ambiguous transfers. The 5 s runs looked
  better than peak only because they end before requests time out and the machine's other load varied. Admission should
  follow queueing delay.
- **A burst of 500 writes commits 2.6 times slower than one of 12.** The commit is called before the writes have left the
  client, so it waits for all of their work.
- **Resolve replies are not merged per node**, because each group answers when its own entry applies.
- **A killed zone with one group per range** needed 6,666 elections and 1,376 ms in its one run.

## Can the scenarios fail?

Each defect was compiled in and run on 6 nodes.

| Defect | Scenario | Result |
|---|---|---|
| Recovery counts a fenced write as landed | `coordinator-crash` | 203 violations |
| No outcome is read after cleanup | `late-query` | 452 violations |
| Cluster time follows the faster wall clock | `clock-skew` | 181 violations |
| Heartbeats do not check for a rollback | `disk-rollback` | Passed: the node still detected its rollback, presumably from a Raft commit index past its log |
| Neither of those two checks | `disk-rollback` | A write committed without a majority, and a node stopped on a broken invariant |
