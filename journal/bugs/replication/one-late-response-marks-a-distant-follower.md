# One late response marked a distant follower as lagging

**Found by** the model that changed the timeouts for slow disks, because `TestDistantFollowerIsNotLateForItsOwnZone` began to fail. Before that change, it failed for 6 of 40 other seeds.

**Symptom.** The other follower also sent that zone's direct acknowledgements for as long as the load lasted. No answer was wrong.

**Cause.** Lateness ended only when the follower reached the commit index, which a distant one under load never does.

**Fix.** Any timely response ends it. That has no cost.

**Test.** `TestTimelyResponseEndsAFollowersLateness` failed before. The scripted test still exceeds its limit of 200 acknowledgements for 4 of 40 other seeds, by at most 3 instead of 167.
