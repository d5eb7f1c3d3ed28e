# Narrow scans for update starved a wide one

**Found by** a model that wrote none of the code, testing transactions on real processes.

**Symptom.** Beside transactions that each scanned one of ten accounts, one that scanned all ten failed after 29 s.

**Cause.** A reservation that waited for another claimed nothing, so younger ones kept reserving other parts of its span.

**Fix.** A reservation also waits behind an older one that is waiting for an overlapping span. It passes one that has waited for the same transaction for 500 ms, or that waits for its own.

**Tests.** `TestYoungerScansForUpdateDoNotStarveAWiderOne` failed before the fix. `TestScanForUpdatePassesAWiderOneThatIsStalled` covers the exception. The finder's script exits 0, with 0.19 s.

**Cost.** Scans of disjoint spans wait for an older scan that covers them.
