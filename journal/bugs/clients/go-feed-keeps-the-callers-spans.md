# The Go feed kept the caller's spans

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** A feed of `eur/` yielded the commits of `usd/` after the caller had reused its slice, and ended without an error.

**Cause.** `ReadChanges` read `ChangeOptions.Spans` again for each stream.

**Fix.** It clones them at the call, as scans do. `Connect` now clones `Endpoints` too.

**Test.** `TestClientsCommitExactlyWhatTheyWereGiven/go/overwrittenSpans`.
