# A declined transfer waited for another transaction's add

**Found by** a model that wrote none of the code, testing transactions.

**Symptom.** While an open transaction had added to a payee, a transfer to that payee without funds waited until the
transaction ended, or timed out.

**Cause.** The confirming read ran as the aborted transaction. Such a read waits for open writers and wounds younger ones, to
avoid a later conflict that an aborted transaction cannot have.

**Fix.** It reads as a client outside a transaction does. Only if no operation fails on that snapshot, and the rejected key had
to be absent, does it wait for that key's writer and read again. Without that wait, a duplicate would get conflicts for as long as
its original is open.

**Tests.** `TestDeclinedTransferPassesAnOpenAddOnAnotherOfItsKeys` failed before the fix, with a latency of 5 s.
`TestPipelinedDuplicateOfAnOpenTransactionFailsItsCondition` covers the wait. The finder's script exits 0, with a decline in 8 ms.

**Cost.** A duplicate of an open transaction takes two more reads.
