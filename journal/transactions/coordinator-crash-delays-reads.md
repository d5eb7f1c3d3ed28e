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

A fourth run, of 98315f1 beside other work, was also saturated before the kill: reads of hot accounts took 4 s, and 653,968 requests failed.

**The refusals, traced in virtual time.** The scenario's busiest nearly empty account gets about 350 transfers/s. With that load alone and unlimited CPU time, the crash of another group's leaseholder made the
[queue limit](../bugs/transactions/waiting-adds-have-no-queue-limit.md) and admission refuse 7 to 42 of them in 9 of 12 runs, and none with a funded account. `TestDebitsOfANearlyEmptyAccountWaitForAFailoverOfAnotherGroup` is the expected failure.

| Attempt | Result |
|---|---|
| No queue limit | No refusal, and the longest read rises from 551 to 679 ms. It would bring back the timeouts under lasting overload that the limit ended |
| No limit while the key's oldest pending add is 0.1 to 1 s old | The longer queue refuses 2 to 23 transfers while it drains, in 8 of 12 runs. Under lasting overload the slowest transfer rises from 1.09 to 1.24 s |

Neither is kept. Real runs agree: in both of db3588a on a quiet host, the first failed request was refused by that account's queue. At 89d8f9a, the longest reads of three runs took 1,231, 1,388 and 935 ms, and 0, 24 and 0 requests failed.

**The slow reads are untraced.** No read of those simulations took over 0.7 s, with up to 6 ms between zones, and `TestReadsStallUnderASecondBehind3000StagedTransactions` passes. So the guess is that the machine has too few idle cores for the backlog.
