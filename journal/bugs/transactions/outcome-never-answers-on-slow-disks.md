# No outcome was reported on slow disks

Found by a model that wrote none of the code, testing the fixes of the client.

**Symptom.** With syncs of 400 ms on a majority, puts committed, but `GetOutcome` never answered, and a dead coordinator's keys stayed locked.

**Cause.** The lease lapsed about every 330 ms; by the code, its ceiling then becomes durable too late. Each lapse redirected the callers that waited for an entry, and dropped their responses. The repeated request
needed a new entry, which met the next lapse.

**Fix.** A lapse redirects each caller once, and keeps its response. A re-sent call has the same ID, so it accepts that. The response depends only on the applied entry, not on the lease.

**Test.** `TestCallerThatALapsedLeaseRedirectedStillGetsItsResult` failed before. The finder's script passes; its case with locks also needed [a fix of elections](../replication/no-election-finishes-on-a-slow-disk.md).

**Cost.** One more message for each such caller. The lapses have [their own fix](../replication/leases-lapse-on-equally-slow-disks.md).
