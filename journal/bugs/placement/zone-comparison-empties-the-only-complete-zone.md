# The comparison of the zones emptied the only complete zone

**Found by** a model that wrote none of the code, following the operator's procedures on real processes.

**Symptom.** 0ed3f11 had left zone a without 195 of 10,000 rows, and zone b was rebuilt from it after the upgrade. The procedure said to empty the one zone that differed, which was c.
Afterwards no zone had those rows, and the second comparison found no difference.

**Cause.** The procedure decided by majority, although each copy of a replica inherits its defect.

**Fix.** The procedure, since replaced by [online verification](../../operations/online-verification.md), empties no node. It pauses placement, saves each zone's rows with their commit timestamps, and writes the newest row of each differing key again.

| Rejected | Why |
|---|---|
| Empty the zones with fewer rows | Each zone can lack other rows, and one that missed a deletion has more |
| A plain `import` | It skips a row that the leaseholder has |
| `export` instead of `scan` | It has no commit timestamps, so it cannot tell an outdated value from a current one |

**Elsewhere.** The remedies for a full disk said to remove a quarantine or to empty the node, and the steps after an abandonment to use an empty disk. They now save the data first.
The repeated `rsync --delete` of a disk move did not say which volume is the source once the mounts have changed. These were found by reading, and not run.

**Test.** The finder's scenario was run once with the commands of the manual. The zones lacked 195, 195 and 0 rows before the repair, and each had exactly the 10,000 rows after it.
Outdated values and three different zones were checked only on small synthetic files. `TestWriteRepairsAKeyThatOnlyOneReplicaHas` shows that a put or a delete reaches all replicas,
whether or not the leaseholder has the row. No code changed, so it passes before the fix too.

**Cost.** Repaired rows get new commit timestamps. A key that some zone lacks needs a decision of the application, or a deleted key returns.
