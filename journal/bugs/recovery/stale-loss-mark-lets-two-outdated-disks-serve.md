# A repaired loss let two outdated disks serve

**Found by** a model that wrote none of the code, testing [an unreleased fix](two-outdated-disks-confirm-each-other.md) on real processes.

**Symptom.** Node 3 recovered from an older copy of its disk. Later, nodes 1 and 2 committed a put without it, and got older copies back. The put was gone, and `status` said healthy.

**Cause.** A replica reported its loss until its process ended. The group therefore seemed to be one whose clone has run on all three machines, which serves.

**Fix.** A confirmed replica reports the loss only to the runs that confirmed it. Reporting it to none was rejected by reasoning: after a clone, the first confirmed replica would leave the other two waiting for each other.

The finder's second path, an intact volume that returned to its host, is closed by [another fix](volumes-returned-to-earlier-hosts-stop-the-cluster.md).

**Cost.** After a clone, nodes that restart again between the first replica's confirmation and their own can need an operator.

**Test.** `TestOutdatedDisksWaitBesideAVoterThatHasRecoveredFromACopy` failed before.
