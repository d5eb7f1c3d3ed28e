# Two transactions deadlocked behind a stream of adds

**Found by** a model that wrote none of the code, testing real processes.

**Symptom.** A younger transaction held an add on a hot key for over 500 ms and waited for an older one, which then needed the hot key. Both waited for 28.5 s.

**Cause.** A waiter wounded only the key's newest holder. The old lock let new adds pass, so the newest holder was always another transfer.
The same choice made any transaction wound open writers one at a time: 200 of them took 4.4 to 5 s in the simulation.

**Fix.** A request waits for the key's oldest lock once that is stalled. It wounds all younger holders of its keys and spans, at once if the stalled
holder is younger and otherwise after 20 ms. Reads within a transaction do the latter too. Behind an older stalled transaction it wounds no other, because that would not help.

**Tests.** `TestDeadlockEndsBehindAStreamOfAdds` and `TestOldestTransactionWoundsAllOpenWritersAtOnce` fail at dec039d. The finder's script exits 0 after 0.65 s.

**Failed attempt.** The first version wounded only the holders of claimed keys. A stalled request claims one key, so 200 puts still took 4.4 s.

**Cost.** More open transactions that have added to a key are aborted for an older one that needs it.
