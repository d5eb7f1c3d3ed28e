# A read-only commit used up `LoseNextCommitResponse`

**Found by** a model that wrote none of the code, following the guides as a new user.

**Symptom.** A service that read in a transaction before its payment lost no response of that payment, so its test passed without
the fault.

**Cause.** The fault matched any successful commit.

**Fix.** It matches only a batch or a transaction that has sent a write.

**Test.** `TestLostResponseIsAmbiguousWhileOutcomeQueriesAreBlocked` first commits without writes.
