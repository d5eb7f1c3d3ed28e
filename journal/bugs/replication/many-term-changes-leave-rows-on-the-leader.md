# Over 2,048 term changes could leave rows on the leader alone

**Found by** the model that wrote [the catch-up](../../replication/catch-up.md), by reasoning. It was never seen on real processes.

## Symptom and cause

Before a snapshot replaces its log, a follower applies the entries that the snapshot's term boundaries show to be committed. The leader kept only the last 2,048.
A follower that had missed more dropped committed entries, which the other follower's row gap could cover too.

## Fix

A replica keeps every boundary that a lagging replica has missed, and a snapshot's state has them all. Only the repeated offer is still limited to 2,048.

## Test

`TestLaggingFollowerFindsItsCommittedEntriesAfterAnyNumberOfTerms` found index 1 instead of 3 before the fix.

## Cost

32 bytes of memory per election of a group while one of its replicas is absent, until that returns or is replaced.
