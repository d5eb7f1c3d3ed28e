# Idle transactions that filled a lock budget escaped the blocking limit

**Fixed.** Found by a model that wrote none of the code, testing the limits of load.

**Symptom.** Five idle transactions held 70 MB of locks in one group. Every write above 4 KiB to that group got `OVERLOADED` until their idle timeout.

**Cause.** Only a request that waits reported its blockers, and one that exceeds the budget is refused instead.

**Fix.** A refusal for lock space, also beside a full disk, reports the open transactions whose locks have at least the mean size. So small transactions stay open.

**Test.** `TestIdleTransactionsThatFillTheLockBudgetReachTheBlockingLimit` failed without it. The outage in the finder's script is now 39 ms.

**Cost.** An active transaction with large writes is also aborted once its group has kept refusing others for its blocking limit.
