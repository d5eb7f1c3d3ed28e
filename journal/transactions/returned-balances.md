# Returned balances

**Problem.** A payment service answers with the new balance. A second read doubled its latency and could include later transfers. A lock
cut a busy account from 9,301 to 166 transfers/s. Adds commute, so the balance that one leaves does not exist until its commit timestamp does.

| Option | Extra round trips | Verdict |
|---|---|---|
| The leaseholder returns the sum with its Prepare | 0 | Not built. It is wrong even for an add that is alone: a later add can still commit below it, because the commit timestamp is the highest stamp of all groups |
| The client reads at the commit timestamp | 2, and one to its node | Not built. It remains the way to get an unknown balance |
| The coordinator reads there | 2 | The leaseholder finds the transaction's own lock undecided, and asks the coordinator about it |
| That read also reports its own commit | 1, or 2 beside a recent credit | A credit's resolution waits for a batch, so its lock looks undecided for many milliseconds |
| The commit also sends `WatchAdds` (chosen) | 1 | The leaseholder asks about the other adds while the commit replicates. Without it, `TestReturnedBalanceTakesOneReadAndNoOtherRoundTrip` fails |

The round trips of the rejected rows are counted from the protocol, not timed. A flag in the Prepare could have replaced `WatchAdds`, but a Prepare
is copied into the log, so it would have changed a stored format and every transfer's path. An add that is stamped between the notice and the
commit timestamp is still asked about late. On a busy account, the next transfer's notice covers it.

The read must not turn a commit into a failure. It ends after 500 ms, or early enough to respond before the deadline, and the balance is then unknown.
Waiting for the whole timeout would have held every transfer of an account behind one undecidable add.

**Evidence.** With R at 2.6 ms and 10,000 transfers/s on one account, the p50 rose by 2.2 to 2.5 ms and the p99 by 2.1 to 3.6 ms, with no unknown balance
([figures](../performance/benchmarks-up-to-v0.1.0.md#change-feed-and-returned-balances)). At 50,000/s the p50 rose by about 3 ms and the p99 by 4.5 to 9 ms. The simulation compares each
balance with the serial order, and accepts an unknown one only after a fault, with a short timeout, or beside interactive clients.
