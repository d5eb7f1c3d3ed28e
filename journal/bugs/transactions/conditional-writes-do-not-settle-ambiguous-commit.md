# A transfer was reported as declined, and the money then moved

Found by a model that wrote none of the code, testing the clients.

**Symptom.** A delayed transfer was cancelled and ambiguous. The same `DB` repeated it and got "below minimum". A deposit followed, and the first attempt committed.

**Cause.** The `DB` settled its ambiguous commits before a read or a check, but took `PutIfAbsent` and `Add` for pure writes, although their failures return what they read.

**Fix.** No commit is [ambiguous while it can still land](ambiguous-commit-lands-after-read.md), which removes the race for every operation and client. `PutIfAbsent` also settles.
`Add` does not: one undecidable transfer would then stop all transfers that share its fee account.

**Tests.** `TestCancelledCommitReturnsItsOutcome` and `TestReadSettlesAmbiguousWriteOfItsKeysFirst/conditional_write` failed before.

The finder's script requires an ambiguous first call, and now ends in its set-up, because that call returns a definite abort. Two copies keep its final check. One accepts the definite abort. In the other,
the proxies hold the request and all outcome queries until the deadline, so the first call is still ambiguous. Both pass, and the first fails with the client of dec039d.

**Cost.** The repeat of an ambiguous transfer sends one outcome query first.
