# A scan with long bounds aborted commits outside its span

**Found by** the model that wrote [an earlier fix](blocked-scan-aborts-commits-outside-its-span.md), as a case that it left out. It was reproduced only in the simulation.

**Symptom.** A commit that had waited 500 ms for a lock got a retryable conflict for blocking a scan that covered none of its keys.

**Cause.** The request to each range repeats the scan's remaining span. To keep those requests small, bounds above 256 bytes were rounded outward.

**Fix.** They are rounded inward, and only beyond 256 bytes more than the request's own bounds. The result therefore always covers the requested range.

**Tests.** `TestBlockedScansAbortOnlyTheStalledCommitsInTheirSpans/long_bounds` failed before the fix. `TestShortenedBoundsLieBetweenTheRequestedAndTheRemainingSpan` is new.

**Cost.** A request for a range with long bounds is larger. Stalled commits between a rounded bound and the real one can delay the scan by another 100 ms.
