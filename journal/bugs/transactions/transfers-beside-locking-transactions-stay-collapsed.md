# Transfers beside locking transactions stayed collapsed after a pause

**Fixed.** Found by a model that wrote none of the code, testing the limits of load.

**Symptom.** 5,000 transfers/s ran beside 500 transactions/s that each locked 10 of the same 3,000 accounts. After one pause of 3 s, no locking transaction
committed, and the median transfer took 7 s until the load ended.

**Cause.** That of [batches of puts](batches-stay-collapsed-after-a-pause.md). Adds queued behind the claims of the locking reads while they held their other
account. The limit on interactive transactions counted neither those adds nor retries, and refused first attempts instead of delaying them.

**Fix.** The same rule, which counts every transaction on a contended key. [The design](../../transactions/backlogs-that-outlast-their-cause.md) has the options and the costs.

**Tests.** Those of the batches. `TestLoadRecoversAfterAFault/transfers_and_locks` passes without the fix too, because this collapse also needs the CPU time of
evaluating the waiters again, which the simulation does not count. With the fix, no request of the finder's script fails.
