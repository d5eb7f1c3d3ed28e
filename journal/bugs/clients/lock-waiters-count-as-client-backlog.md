# Calls that waited for a lock counted as backlog

**Found by** a model that read the client, as a lead. A model that wrote none of the code showed it on real processes, and its script passes.

**Symptom.** With 2,000 calls waiting for one key, a read of another key with a 1 s timeout failed with `ErrOverloaded`, unsent.

**Cause.** The backlog limit assumed that a node serves a connection's calls in order.

**Fix.** From half of the limit, the client sends a read without keys. Its response shows that the earlier calls have left the node's admission queue, and they no longer count.
A ping would not do, because it passes that queue by.

**Test.** `TestCallsThatWaitForALockAreNoBacklog` failed before.

**Cost.** At most one more request in flight per connection. A call with a much shorter timeout than the waiting ones can be refused once, until that response arrives.
