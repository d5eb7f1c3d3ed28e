# Two outdated disks confirmed each other

**Found by** a model that ran the open case of [an earlier fix](copies-of-two-killed-nodes-lose-a-commit.md#not-covered) on real processes.

**Symptom.** Node 3 was down. Nodes 1 and 2 were copied, committed a put, and got their copies back. With all three up, 0ed3f11 returned the old value and `status` said healthy.
In the simulation, two truncated logs did the same, and so did an outdated log beside a quarantined one.

**Cause.** Each machine had proof of its loss, but the only consequence was to wait for both other voters' reports. Nothing asked whether a reporter had lost records too.

**Fix.** The mark of an unconfirmed replica stores a proven loss: a damaged log, or one that precedes the run record. Log reports carry it. Such a replica does not count the report of
another unconfirmed one, and does not leave out a quarantined voter. `node abandon` ends the wait, and `status` names that command.

| Option | Why not |
|---|---|
| Quarantine every log with a proven loss | One outdated disk beside one dead node would leave no majority that an operator could accept |
| Exit at the start | One outdated disk must recover without an operator |
| Count every changed log as a loss | A complete copy on the same machine is one after a reboot |

**Cost.** Two damaged or outdated logs stop their shared groups until an operator acts, even if no commit was lost. Earlier releases ignore the mark's value.

**Tests.** `TestTwoReplicasWithLostRecordsWaitForAnOperator` and `TestReplicaWithLostRecordsWaitsForAQuarantinedVoter` read the old balance before the fix.
On real processes, the read now fails, and succeeds after the abandonment.

## Not covered

- **Copies on machines without the run records.** They hold exactly what a correct move of two disks leaves. `TestOlderCopiesOfTwoDisksOnOtherMachinesLoseNoCommit` is an expected failure.
- **All three voters precede their machines' latest runs.** An intact cluster has that state after a clone of it has run on the same machines, so it serves: `TestGroupServesOnCopiesOfAllItsStoppedNodes`.
- **A replica that was created after its disk's copy** has no mark with a loss.
