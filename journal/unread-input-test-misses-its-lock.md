# The test of a silent client behind unread input misses its lock

**Found by** CI, once, under the race detector. Both cases of `TestUnreadInputKeepsNoTransactionOfASilentClientOpen` waited for 2 minutes
for a lock, and saw `lock_count=0`.

**Cause, by reading.** The test stopped its heartbeats, and only then asked the nodes whether the lock still existed. The node rightly releases it
after 0.8 s of silence, so a slower status can miss it. Under the detector, that wait took 0.7 to 2.7 s in six samples on a busy machine.
The failure itself did not repeat in five runs.

**Fix.** The heartbeats continue until the lock is observed, and for at least the same 2 s. The assertions and the product are unchanged.
