# The waiting Prepares of one transaction took quadratic time

**Found by** a model that wrote none of the code, as a lead from reading it.

**Symptom.** One transaction sent 10,000 steps for a locked key. In the simulation, they took the leaseholder's loop about 0.7 s of CPU time.

**Cause.** Each Prepare searches the transaction's waiting and accepted ones for an earlier delivery, and each sweep evaluates all that wait.

**Fix.** While 1,024 Prepares of a transaction are in flight, its steps send no more. The commit sends those writes, folded per key.

**Test.** `TestTransactionHasABoundedNumberOfWaitingPrepares` counted 10,000 before the fix.

**Cost.** Such writes take their locks, and report their failed conditions, only at the commit.
