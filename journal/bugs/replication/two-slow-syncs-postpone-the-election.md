# Two slow syncs postponed the election

**Found by** a model that wrote none of the code, testing the unreleased timeouts for slow disks on real processes.

**Symptom.** One zone was down, and two syncs of a survivor took 1.5 s each. Its groups had no leader for 5 to 7 s after the disk had recovered.

**Cause.** The time of the next campaign included the sync time that was measured when the timer was set.

**Fix.** The timer holds a count of syncs, and each tick multiplies it by the current measurement. That covers a deposed leader, a candidate, a voter and the order of the candidates.

**Cost.** A recovered disk is known only once the median has fallen, after five samples.

**Test.** `TestElectionFollowsTheEndOfSlowSyncs` failed before.
