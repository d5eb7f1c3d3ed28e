# `node abandon` took a running move for an only copy

**Found by** a model that wrote none of the code, which saw it once on nine nodes shortly after `status` was healthy.

**Symptom.** A replica was moving to a new node when its group lost a voter, and another restarted on a copied disk. Both remaining voters had all rows.
The plan showed `only_copy` for both, so the abandonment needed `--accept-unavailable-groups`. Without a move, it showed no such sign.

**Cause.** A replica counted as the only copy if any other running replica lacked rows. That included the destination of the move, which is no voter yet. A move leaves `status` healthy.

**Fix.** Only a replica that some running replica lists as a voter can lack rows in this sense.

**Test.** `TestDestinationOfAMoveMakesNoVoterARowSource` failed without the fix. On six processes with a move at 1 MiB/s, the plan no longer has the sign.
