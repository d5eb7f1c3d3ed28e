# An ended term kept its locks in memory

**Found by** a bulk import on 60 machines, after which some nodes with `--memory-bytes` of 2.5 GB had up to 3.2 GB resident.

**Symptom.** Minutes later, five nodes still had a live heap of 1.2 to 1.5 GB, also those without a lease. They had won 42 to 64 elections. Four nodes with a normal heap had won 5 to 9.

**Cause.** Locks, keys and participants come from slabs of the event loop, which allocate them in chunks. `Leaseholder.Close` freed none of them. Any later use of a chunk kept its
abandoned objects alive, and through them the whole lock table of that term.

**Wrong guess.** Stale pointers in recycled objects. A local import without a change of lease left a heap of only 200 MB.

**Fix.** `Close` releases all locks and frees all participants.

**Test.** `TestEndedTermsLeaveNoLocksInMemory` grew by 36 MB in 20 terms before the fix.
