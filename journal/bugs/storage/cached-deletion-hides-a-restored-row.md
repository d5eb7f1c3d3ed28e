# A cached deletion hid a restored row

**Found by** a model that wrote none of the code, testing `parakv verify --keep rows`.

**Symptom.** After the repair, `verify` found no difference and a scan returned the row. But `get` reported it as absent, and `put --if-absent` overwrote it.

**Cause.** The version cache kept a deletion that a merge had collected. The repair added the version with its older timestamp, so the cached row stayed the newest.

**Fix.** A read evicts a cached deletion at or below the deletion horizon, and does not cache one. An eviction in the repair would not have covered imports.

**Test.** `TestRepairedRowIsVisibleAfterItsCachedDeletionWasCollected` failed before.

**Cost.** A read of a key whose old deletion is still stored goes to the tables each time.
