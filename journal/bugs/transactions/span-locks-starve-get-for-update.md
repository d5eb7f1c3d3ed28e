# Span locks starved GetForUpdate

**Found by** a model that wrote none of the code, testing real processes.

**Symptom.** Beside 2,000 commits per second that had scanned a span, a `GetForUpdate` of a key in it failed after 9 s.

**Cause.** New span locks queued behind waiting Prepares, through an index of their own, but not behind waiting reservations.

**Fix.** That index is removed. Span locks respect the same [claims](adds-starve-writer-of-two-keys.md) as all other locks.

**Test.** `TestSpanLocksDoNotStarveGetForUpdate` fails at dec039d. The finder's script exits 0, with 42 to 64 ms per update.

**Cost.** The scanning commits wait while the reservation does.
