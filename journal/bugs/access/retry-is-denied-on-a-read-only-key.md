# A retry was denied on a key that it only read

**Found by** a model that wrote none of the code, testing access control on real processes at 17f167f2.

**Symptom.** With the guide's own grants, each update of `rate/EUR` failed the transfers that it overlapped with "permission denied".

**Cause.** The Go client's retry locks what it lost a conflict on, and the node counted every `for_update` as a write.

**Fix.** The client marks such a request with `is_retry_lock`, for which a read grant suffices. An explicit `GetForUpdate` still needs `write`.

**Rejected.** Dropping the lock: a transaction could then lose forever on a busy rate, or on the balances of the same `GetMany`. The mark gives no new power, because a condition already locks a read-only key, and the blocking limit bounds both.

**Test.** `TestRetryNeedsNoWriteGrantForWhatItReads`.
