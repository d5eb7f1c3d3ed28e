# Replacing a zone stalled after an interrupted move

Found by a model that wrote none of the code, testing the operator's tools.

**Symptom.** A zone was lost during a move between two of its nodes. The first decommission of the documented procedure waited for the repair delay.

**Cause.** The group's voter was on the dead source, but the directory listed the dead target. Repair looked only at listed replicas, and the target was not lost yet.

**Fix.** A listed replica that is no voter yet, on a silent node, is replaced as soon as the voter of its zone is lost.

**Test.** `TestSilentTargetOfAMoveIsReplacedOnceItsSourceIsLost` failed before. In the finder's script, the decommissions take 5 and 2 s.

**Cost.** A repair whose target is silent for 2.5 s starts again on another node of the zone, if there is one.
