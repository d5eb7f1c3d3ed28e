# Debits of an account near zero took many rounds

**Problem.** At 300 transfers/s on one account near zero, a debit's median was about 150 ms. Any pending add left it undecided until that add's resolution
was applied. Its decline was then read again, found new money, and became a conflict. A failover filled the queue of 32, and further debits were refused.

| Option | Result |
|---|---|
| Decline at a fresh snapshot, and reuse that read (an earlier prototype) | A median of 5 to 7 ms at 300/s, but 77 ms at 1,000/s. The likely cause: each credit stays in the balance until a debit has used it, so a dense stream leaves no snapshot at zero |
| Ignore later pending adds when accepting | Permits an overdraft |
| Fold known commits into `low` and `high` | Not built. A successor that lacks them could overflow those, so they are separate sums |
| Serve waiting adds in strict order | Not built. Alternating credits and debits would take a round each |
| **Snapshots, known commits and batches** | Chosen; see `leaseholder/bounded_add.go`. `spec/counter` checks the first two |

`TestAccountNearZeroDecidesEveryTransferPromptly` simulates 2,000 transfers/s with a round trip of 2 ms. None fails or conflicts. In ms:

| Credits | Amounts | Debit p50 | Debit p99 | Credit p50 | Credit p99 |
|---|---|---|---|---|---|
| 40% | Equal | 7.8 | 18.0 | 3.7 | 11.0 |
| 40% | 1 to 100 | 5.9 | 19.0 | 3.7 | 10.8 |
| 50% | 1 to 100 | 3.7 | 13.8 | 3.6 | 8.9 |
| 10% | 1 to 100 | 8.7 | 17.5 | 3.7 | 11.0 |

The three parts were not measured separately, and `batchDelay` was not tuned. `BenchmarkAccountNearZero` runs such loads on real processes.

**Cost.** Credits wait behind a batch, which is their p99 above. If a pending debit waits for a failover, they wait as long: 383 ms in the script of that case.

**Limits.** If another key before the debit has changed since the snapshot, all keys are read again, and the decline can still become a conflict.
The queue limit now applies only behind a lock that is over a second old. `TestQueueBehindAnUndecidedDebitRefusesOnlyTheExcessAddsThatDependOnIt` covers it.
