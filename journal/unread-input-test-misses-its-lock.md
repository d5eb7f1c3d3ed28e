# The test of a silent client behind unread input misses its lock

**Found by** CI, once, under the race detector. Both cases of `TestUnreadInputKeepsNoTransactionOfASilentClientOpen` waited for 2 minutes
for a lock, and saw `lock_count=0`.

**Cause, by reading.** The test stopped its heartbeats, and only then asked the nodes whether the lock still existed. The node rightly releases it
after 0.8 s of silence, so a slower status missed it. Three runs of the old test without the rest of its package passed, two of them on one core.

**Fix.** The heartbeats continue until the lock is observed, and for at least the same 2 s. The assertions and the product are unchanged.
