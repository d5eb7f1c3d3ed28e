# A record listed every scanned range

**Found by** the model that [divided a commit's span locks](span-locks-of-a-commit-fill-one-entry.md), on real processes.

**Symptom.** After a scan of 8,000 ranges with bounds of 4 KB, the commit's record had 32 MB, and a put in its group waited for up to 1.2 s.

**Cause.** The record had a key of each locked range, so that a recovery resolves all locks. A get of long keys in many ranges had the same effect.

**Fix.** Beyond half a piece of keys, the record omits ranges with only shared locks. No row depends on their outcome. Their leaseholders
ask for it as for any stale lock, and the stored outcome gives them the commit timestamp, above which the next write must be.
The stored format is unchanged, although an earlier analysis assumed that it had to change.

**Rejected.** Naming the ranges as of an older directory version, which has fewer. The ranges of `init --split-keys` exist in every version.

**Tests.** `TestRecordOfAScanOverLongRangeBoundsFitsAPiece` and `TestRecordOfAGetOfLongKeysInManyRangesFitsAPiece` failed before the fix.
`TestSpanLockThatItsRecordOmitsEndsAfterTheRecordIsRemoved` covers the recovery. The latency was not measured again on real processes.

**Cost.** After a coordinator's failure, an omitted lock stays 200 ms longer.

**Not covered.** The record still needs one written key of each written range, which only the 16 MiB of a transaction bound.
