# A node that returned after an abandonment cost the majority

**Found by** a model that wrote none of the code, which ran an open case of [node-identity.md](../../replication/node-identity.md) on real processes.

## Symptom

Node b ran on an outdated copy beside c, and the operator abandoned node 1 and accepted the loss. Node 4 of the same zone then started,
as `status` advised, and proved the rollback. Node b quarantined its store, so the resumed groups had one replica left.

## Cause

Every proof of a rollback caused a quarantine, also when the operator had made that store essential.

## Fix

A start without proof of continuity gets a discontinuity ID, which later runs inherit and peers persist. A node accepts its current ID when the
operator's command abandons a node with which it shares a group. [At first it inferred that consent, which lost commits.](outdated-original-accepted-after-an-abandonment.md) It may then replace any run with a lower ID at a peer.
The IDs grow from ancestor to descendant, so such a peer has met no run since the discontinuity, at which every replica became unconfirmed.
Every later run has at least the accepted ID, so the consent covers no later rollback.

| Option | Why not |
|---|---|
| Forget all recorded runs at an abandonment | It also discards the proof against other nodes, and against later copies |
| Count the discontinuities | The erased runs may have had as many. The ID therefore comes from the wall clock, and a wrong clock can only cause the quarantine again |

A second path had the same effect. A returning node that was only paused or isolated still led its groups, and its heartbeats carried a
commit index beyond the survivor's log. The survivor now ends such a leader's term. Promise epochs start at a random number, because the
survivor repeats an incarnation.

## Tests

All six cases of `TestNodeThatReturnsAfterAnAbandonmentKeepsTheRolledBackSurvivor` fail without the acceptance, and four without the end of the term.
The finder's script exits with 0.

## Cost

The node's log record has two more fields at its end. Each group that the returning node leads elects once more.
