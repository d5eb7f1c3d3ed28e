# Restarts took seconds after many crashes

**Found by** a model that wrote none of the code, testing [the wait at a restart](restart-on-slow-disks-steps-cluster-time.md), which caused it. v0.2.1 has it.

**Symptom.** Three nodes were killed in turn. From about the ninth crash, a start took 3 to 5 s instead of 1. After a correction of all wall clocks by 8 s, it took 8.7 s.

**Cause.** A node took a ceiling that led its wall clock by 2.75 to 12.75 s for the result of slow syncs, and waited for all of it. But cluster time itself
can lead by that much: a restarted node forgets the earlier steps, so each crash adds 0.3 s.

**Fix.** The ceiling has its own lead over cluster time, in units of 5 ms, and the wait is at most that. The value is in the 12 low bits, because earlier releases refuse a longer record.
They only move their clocks to a ceiling's microsecond, and always set all those bits. So their own ceilings are recognizable, and get the former rule once.

**Rejected.** A negative `WallClockLead` would give the lead of cluster time. But an earlier release can store it again beside a later ceiling, and a wall clock that changes at the restart would falsify it.

**Cost.** A node that restarts at once after congestion or syncs of up to 1 s waits for up to 2.75 s. It used to wait for 750 ms, and then step cluster time.

**Test.** `TestRestartIsPromptWhileClusterTimeLeadsBySeconds` was an expected failure. With the finder's script, all 16 restarts committed within 1.3 s, while the lead grew to 3.6 s.
