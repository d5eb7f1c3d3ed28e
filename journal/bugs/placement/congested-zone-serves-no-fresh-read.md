# A congested zone kept its leases and served no fresh read

**Found by** a model that wrote none of the code, testing the core.

**How it showed.** The send delay of both nodes of one zone grew to 355 ms within 8 s or more. Gets of 12 of 36 ranges then timed out for as long as the delay lasted. Puts succeeded.

**Cause.** With a round trip of 330 to 380 ms, each promise expires before the next arrives. Each lapse redirected the reads that waited for a lease
query, which takes seven such intervals. No lease moved, because the equal round trip of the zone's other node counted as distance.

**Fix.** Distance explains no part of a round trip above 330 ms, so such a node is slow beside two healthy zones, and transfers its leases. For a group without
a better leader, a waiting read outlasts a lapse of up to one round trip, and is evaluated once it has both its confirmation and a valid lease.

**Rejected.** Asking for no promise from 330 ms on. The last two voters of a group would lose the writes that they can still serve.

**Tests.** `TestCongestedZoneWhoseLeasesLapseGivesThemUp` and `TestFreshReadOutlastsTheLeaseLapsesOfTheLastTwoVoters` failed before at 340, 355 and 365 ms. The finder's script has no failed get.

**Cost.** A leader that has lost its lease redirects its waiting reads up to one round trip later.
