# A log-only replica counted as the second full copy in a move

**Found by** a model that reviewed the code, and recorded in [review-of-merges-and-lagging-replicas.md](../../reviews/review-of-merges-and-lagging-replicas.md). It was never seen on real processes.

## Symptom

One voter is log-only, and the new voter of a move falls a snapshot behind within the joint configuration. The leader released the outgoing voter, which left
some rows on its own disk alone.

## Cause

A log-only replica reports no row gaps, because it requests no rows. The leader took that for a complete copy.

## Fix

Each response to a leader says whether its sender is log-only, so a new leader knows that before it counts the response. Such a voter is no second copy.

The case had been left open because the group could stay joint for good. The leader therefore also leaves the joint configuration if no new voter can become
complete: each is log-only, or is unreachable and no longer listed. A repair needs that step first. Until that repair ends, the group then has one full copy.

## Test

Both cases of `TestOutgoingVoterStaysBesideALogOnlyReplica` had left the joint configuration before the fix.

## Cost

One byte per Raft message. The log-only node replaces itself only after the move.
