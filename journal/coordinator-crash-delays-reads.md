# A coordinator crash at 50,000 requests/s delays reads by over a second

**Open.** Found by a model that ran the `coordinator-crash` scenario with 60 nodes on one machine. docs/benchmarks.md has those runs.

**Attempt.** A build of 3e7553f logged latencies, CPU steal, garbage collection and admission queues for each 100 ms. Its three runs could not trace the bug, because the host took up to 70% of the
machine's CPU time for seconds. Reads exceeded 1 s before the kill.

| Requests/s | Longest read of stranded keys, ms | Failed | Ambiguous | Wrong answers |
|--:|--:|--:|--:|--:|
| 50,000 | 988 | 645,590 | 1,584 | 0 |
| 50,000 | 2,510 | 1,186,447 | 2,472 | 0 |
| 25,000 | 2,740 | 507,695 | 2,379 | 0 |

About 1,500 stranded transfers per run lose their only node before they have a response, and are ambiguous for that reason. The others were not traced.

**Unconfirmed guesses.** Requests for the dead leaseholder fill the admission windows, and the machine has too few idle cores for that backlog. The refused requests are debits of a nearly
empty account, whose [queue limit](waiting-adds-have-no-queue-limit.md) a stall of 200 ms reaches at that rate.
