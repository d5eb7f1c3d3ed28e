# A transaction's own old add let other adds starve it

**Found by** a model that wrote none of the code, testing real processes.

**Symptom.** A transaction added to a hot key, paused for 600 ms and then locked that key. It timed out.

**Cause.** Claims lapsed when the key's oldest lock was 500 ms old, even if that was the claimant's own. Only write locks had an age, so behind an old condition or span lock they never lapsed.

**Fix.** A claim lapses by the age of the lock that its own request waits for. Every kind of lock records its time of acquisition.

**Test.** `TestOwnOldAddDoesNotLetOtherAddsPass` fails at dec039d. The finder's script exits 0, with commits 24 to 41 ms after the pause.

**Cost.** 8 bytes per lock.
