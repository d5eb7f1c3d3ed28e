# A quarantine took the space of its rebuild

Found by a model that wrote none of the code, testing the operator's tools.

**Symptom.** One table was truncated on a disk that was 63% full. The node replaced itself, its rebuild filled the disk, and every range stayed under-replicated.

**Cause.** The quarantined store and the new one share the disk, and the zone had no other node.

**Fix.** Both stores cannot fit, so the old one is deleted, but only if it cannot have the last copy of a commit:

1. The leaseholders of all its groups approved the replacement, so both other voters were current. The quarantine records that, with the IDs of all other nodes.
2. The disk is full.
3. Each of those nodes still responds under its ID, and no node is log-only, stalled, catching up, outdated or contradicted.

The third condition is needed because a log-only voter also counts as current. A store never regains its rows, so one that has them now had them at the approval.

**Tests.** `TestQuarantineLeavesSpaceForTheRebuild` was the expected failure. `TestFullDiskKeepsAQuarantineThatMayHaveTheLastCopy` and
`TestOnlyAnIntactPeerAllowsTheRemovalOfAQuarantine` cover the conditions. With the finder's script, the cluster is healthy within 10 s of the damage.

**Rejected.** Staying log-only rebuilds nothing. Deleting at the approval would remove a store whose rebuild may fit or go to another node, and the approval alone shows only one other copy of the rows.

**Cost.** The docs promised that a node deletes no quarantine. That now holds for all others.

**Limit.** A quarantine after a rollback or a damaged manifest has no approval, and may have commits that the group lacks. It stays even on a full disk, as does one whose peers have since been replaced.
So does the first of two log-only nodes, as a model that tested this fix found: only one other copy of its rows exists. An operator must then move it.
`TestRebuildFitsBesideAQuarantineThatMustStay` is the expected failure.

**Why that stays.** The two stores do not fit together, so the old one would have to go before the new one is complete. Beside a second damaged node, that leaves the rows on one disk for the whole rebuild, where the quarantine
still had nearly all of them. After a rollback or a damaged log, the node cannot read how far its log reached, so nothing shows that the peers have all of its commits. Healthy peers do not show it, because
a peer's own loss [can be undetectable](../recovery/run-number-guard-fails-open.md). Either deletion is irreversible, and gains only time that an operator can gain by moving the directory.
