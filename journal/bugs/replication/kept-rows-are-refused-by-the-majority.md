# A node that was upgraded during a long stop made the majority refuse intact keys

**Found by** a model that wrote none of the code, testing the fix of [key lists](key-list-deletes-the-last-copy.md).

**Symptom.** A node of an intact v0.2.0 cluster missed the deletion of 40,000 keys, and returned with the new release after the history retention.
The two others refused the deleted keys, and 16 of 20 sampled live keys between them. The error named `--keep rows` first, which would have restored all deleted rows.

**Cause.** Every store of an earlier release became uncompared, so its catch-up kept the deleted rows. The check of the copy made them disputes of all voters, and a set joins its disputes beyond 16,384.

**Fix.**

- A store whose directory changes still start with the cluster's first directory shows the version at which the cluster was created. At version 2, no release that loses rows has run, and the store gets no marks.
  That covers the founding nodes up to directory version 255. I found no other record of the origin: the format marker and the group states are the same after a finalization.
- In a group without a dispute, a row that only a waiting copy has kept is unresolved, but no dispute (V14). The copy serves nothing and keeps its rows, and the majority answers as it did during the absence.
  A pass learns of the row gaps from an optional field that v0.2.0 already decodes.
- The messages say which choice fits which history.

| Option for the kept rows | Result |
|---|---|
| Refuse them | The bug. Intact data is the common case, and it costs an outage of live keys |
| Delete them, as v0.2.0 does | Loses a last copy |
| Serve a live key whose version is newer than its joined dispute | Not built. It helps neither older keys, nor scans, nor a leaseholder of v0.2.0 |
| **Keep them without a dispute** | Chosen. The answers are those of v0.2.0, and the row can still be restored |

**Tests.** `TestUpgradeOfAClusterThatBeganAtVersion2NeedsNoComparison` and `TestMajorityServesTheKeysThatAnUncomparedReplicaHasKept` fail without the fix.
`TestKeptRowOutlastsALaterDisputeAndASecondAbsence` covers the change from a difference without disputes to one with them.

**What remains.** The stores are the same whether a row was deleted or two replicas lost it, so no rule serves the first case and refuses the second.
A real last copy is therefore [read as absent](../../../docs/known-issues.md#a-row-that-only-a-returning-replica-has-kept-reads-as-absent-until-the-decision) until the decision.
With marks, intact data [still needs that decision](../../../docs/known-issues.md#an-upgrade-after-a-long-absence-needs-a-decision-on-deleted-keys).

## A second catch-up

A model that wrote none of the code brought the refusals back with intact data: while one replica waited with kept rows, another missed 128 MiB of log. One of the two took the other as the reference
of its copy check, which exempted kept rows only on the side of the copy, and only against a reference without row gaps. It reported them as disputes of all members.

The exemption now follows each side that has row gaps. No real difference is lost by that, because each of the two must still equal a voter, and that check reports it.
`TestSecondCatchUpMakesNoKeptRowADispute` fails without the fix. Its first two forms passed without it: the second replica had the waiting one as its source, and so the leader as its reference.

Reading showed a second path. If one voter has yet to collect the deletion of a kept row, a comparison repairs the waiting replica, and gave it a dispute meanwhile. Any dispute ends V14 for the other kept rows.
That repair now adds none, since the replica serves nothing. `TestMissedDeletionIsADisputeOnlyOfAReplicaThatMayServe` fails without that. A node of v0.2.1 still takes both paths.
The finder's script, with 20,000 deleted keys, now shows no refusal.

## A stop beside an open transaction

A model that wrote none of the code brought the refusals back with a node that stopped under load. The check of its copy exempted only the rows below its complete timestamp, which is its oldest lock.
It had also kept the later commits of other transactions. Those became disputes, which ended V14 for all rows.

The check now exempts every row of a replica that had rows before its gap, as a pass does. The threshold before the gap would be a tighter bound, but no store records it.
The cost is that a newer row, which the copy's source has and its reference has lost, becomes a dispute only at the next pass, as an older one already did.
`TestMajorityServesAKeptKeyThatWasWrittenAfterAnOpenLock` fails without the fix, and the finder's script passes with it.

## A report during the decision

`TestBlockedMoveDelaysNoReplacementOfALostVoter` failed after an unrelated change, and without it in 2 of 24 seeds. The waiting copy repeats its check each second.
A report during `--keep deletions` had a later timestamp than the pass's final verdict, so the replicas ignored that verdict. The group kept its voters until the next pass.

A copy now takes that timestamp before it reads its pages, and a pass takes its own after its repairs. The test then failed in 1 of 100 seeds.
There the report added a dispute just after the pass had listed them (V13). That dispute needs another pass.

## Why no rule is right for both histories

Voter W has key K, and stops. In history A, a client deletes K, and the two others collect the deletion. In history B, an earlier release has lost K on those two, and they collect a deletion of another key that was written meanwhile.
Once the history retention has passed and the log is truncated, no disk has a version, an outcome or an entry that tells A from B. The deletion horizon is one timestamp for a whole store.

- **While W is down,** K looks like a key that was never written. The majority is right in B only if it refuses every absent key of an uncompared group, and every scan. So B has had wrong answers for at least the history retention before W returns, under any rule that serves with one node down.
- **After its return,** a rule can delete K, which loses it in B, or restore it, which undoes a deletion in A. Or it waits for a decision, which A does not need.
- **Until that decision,** it can serve K as absent, which continues the wrong answer in B, or refuse it, which in A fails every scan across a deleted key.

Refusing was built, and is the bug above. Refusing only up to 16,384 keys would spare the live keys, but not those scans. A needs only a long stop during an upgrade, while B also needs a row that was lost twice.
So the group serves, and refuses only once it has other evidence of a loss, which is any dispute.
