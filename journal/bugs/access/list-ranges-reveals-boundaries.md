# Pages of `ListRanges` revealed the boundary keys of others

**Found by** a model that wrote none of the code, testing access control on real processes at 17f167f2.

**Symptom.** A reader without a grant derived a whole boundary key with 320 calls, by a binary search over `start`.

**Cause.** The page began at the real range of `start`, and was filtered afterwards.

**Fix.** The service skips hidden boundaries before it selects the start and the end of a page. `redactRanges` is gone.

**Elsewhere.** `OpenSnapshot` does not check its spans. It returns only a timestamp, and can make a stalled commit retry. Refusing foreign spans would not help, since no spans means all keys and restricted programs rely on that. Narrowing them to the grant would make the timestamp stale for a service that receives it. The guide lists this with the other effects of load.

**Tests.** `TestPagesOfRangesDoNotDependOnHiddenBoundaries`, `TestNextPageOfRangesStartsAtAReadableKey`.
