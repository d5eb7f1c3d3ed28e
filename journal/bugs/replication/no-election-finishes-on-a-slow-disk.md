# No election finished on a slow disk

Found by the model that fixed [the missing outcomes](../transactions/outcome-never-answers-on-slow-disks.md), because one case of that finder's script still failed.

**Symptom.** With one node dead and syncs of 400 ms on another, three of six groups had no leader for the 30 s of the test.

**Wrong guess.** The recovery's timeouts of 2 s seemed too short. A trace of the calls showed that its queries found no leaseholder.

**Cause.** A vote needs a sync. A replica started its next campaign after 250 to 600 ms, and so ended the previous one.

**Fix.** From the second unfinished election on, a replica waits 0.5 s longer, doubling up to 2 s. A first failover is unchanged.

**Test.** `TestElectionFinishesBesideSyncsThatOutlastTheVoteTimeout` failed before. In the finder's case, the read returns after 5.2 s.

**Cost.** A failover with repeated split votes takes longer.
