# Adds that waited on a bound had no queue limit

**Found by** a model that wrote none of the code, testing real processes.

**Symptom.** 400 transfers per second between two nearly empty accounts exceeded what the pair can serve. The excess failed after 8.5 s, and in some runs reads of the balances timed out.

**Cause.** Only the queues of exclusive locks had a limit. Each waiting debit belongs to a staged transfer whose credit blocks the readers of the other account.

**Fix.** Once an add has waited on a bound for 100 ms and 32 adds wait on its key, a new add that depends on the pending ones is refused with `OVERLOADED`.
An add that holds for every outcome is never refused, so a waiting debit of a fee account fails no transfer. Nor is a burst that ends within 100 ms.

**Test.** `TestExcessAddsThatWaitOnABoundAreRefusedEarly`; at dec039d its first slow read exhausts the simulation's event limit. The finder's script exits 0:
refusals take 47 ms at the median, and reads at most 0.8 s. With the new claims alone, refusals still took 8.9 s.

**Cost.** That run committed 1,804 of 8,000 transfers. The finder measured 931 or 2,885 without the limit.
