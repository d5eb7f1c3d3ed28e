# A learner escaped the repair of its group

**Found by** seed 60004487 of a890566a, one of about 5,000.

**Symptom.** Two voters lacked rows that the simulation had removed. A verification restored them and reported no remaining difference. The group then promoted a learner that
lacked the same rows, and gave it the lease. Only the next background pass showed that, and the operator's decision no longer applied.

**Cause.** The learner had copied an incomplete voter before the difference was known. A pass compared only the voters.

**Fix.** While a group has a difference, its replicas list the learners after the voters. The pass starts again with them, so it waits for their copies and repairs them too.
No learner is added meanwhile, and a later one copies repaired rows. A learner does not count toward the majority of a conflicting value, which it could tie.

| Rejected | Reason |
|---|---|
| Always compare the learners | Every move would postpone the comparison that protects the only copy of a row on the leaving voter |
| Remove the learner | It stays listed, so it keeps its rows and returns with them |
| Compare again after the promotion | The new voter could serve reads meanwhile, and the operator would have to decide twice |

**Test.** `TestVerificationRepairsALearnerThatHasCopiedADifference` failed before.

**Cost.** A repair waits for a learner's copy, and then needs one more pass over the voters. No encoding changed.
