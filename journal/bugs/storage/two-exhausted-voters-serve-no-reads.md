# Two exhausted voters served no reads

**Found by** a model that wrote none of the code, testing the suspension of followers without disk space.

**How it showed.** Two disks were exhausted. One of their nodes had a row gap, and the other was stopped during 80,000 deletes. It returned
after the third node was killed, and all ranges stayed unavailable.

**Cause.** The voter with the gap had the longest log and became leader. It sent its exhausted peer the state in place of the missing entries, which gave
the only live replica with all rows a gap too. Neither had the space to fetch rows.

**Fix.** A leader that lacks rows does not compact its log for an exhausted follower.

**Test.** `TestLeaderWithRowGapsSendsEntriesToAnExhaustedVoter` fails without the fix. The finder's script passes.

**Cost.** Those entries use the follower's reserve, and can overrun it.

**Same state, with the third node live.** Two exhausted voters with gaps blocked each other's move, so added nodes changed nothing.
Placement moves them one after the other. `TestReplicasLeaveTwoExhaustedDisksWithRowGaps` fails without that.
