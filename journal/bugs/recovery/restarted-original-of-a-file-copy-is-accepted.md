# The original of a moved disk was accepted after a restart

**Found by** a model that wrote none of the code, following up the open case of a clone across a partition.

## Symptom

Node b moved to a copy of its files, and c met the copy. With c stopped, a and the copy committed. The original then ran alone for
10 s and restarted once. It and c elected leaders, returned the old balance and acknowledged commits of their own.

## Cause

A peer accepted every run with a higher incarnation and a log position that was not lower. An isolated node raises both: the first
with each start, and the second with each clock ceiling. The same comparison was the peers' only check of a restored volume, a machine
snapshot and a block-level clone.

## Fix

The store keeps the ID and the start position of every run. A heartbeat names the run that the sender continues, and the peer accepts
it only if that is the run that it knows. The sender first assumes its previous run. If the reply names another, it looks that up among its
ancestors, and either names it or reports the rollback.

| Option | Why not |
|---|---|
| Send the last few run IDs in each heartbeat | A node in a crash loop would push out the ID that an absent peer knows, and quarantine an intact store |
| Do not count a run that met no peer | The node cannot know whether a heartbeat arrived |

Ancestry helps only a peer that has met the other branch. A file copy counts only after both other voters have.
[The run record](run-number-guard-fails-open.md) extends that to a block-level clone.

## Tests

`TestOriginalIsRejectedAfterIsolatedRestarts` read 100 instead of 110 before the fix. `TestIntactNodeCountsAfterIsolatedRestarts` covers the
lookup of an earlier ancestor. The finder's script exits with 0.

## Cost

- One metadata row of about 40 bytes per start, which is never deleted.
- About 15 bytes per heartbeat and reply, and one more round trip with a peer that has missed a whole run.
- A run from before the upgrade has no stored ID, so a peer's record of one is still compared by its counters.
