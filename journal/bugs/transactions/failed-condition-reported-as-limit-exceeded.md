# A failed condition was reported as LIMIT_EXCEEDED

**Found by** four models that wrote none of the code, testing transactions, histories, the clients and the input limits.

**Symptom.** The repeat of a transaction that had read 20 MB in small calls got `max_read_bytes` instead of `key_exists`.

**Cause.** The confirming read fetched the whole value of every key that was read or had a condition, under the limit of one `Get`.
Existence checks of large values reached it too.

**Fix.** `wire.Read` has a maximum length for each value: zero for a key that was only read, and otherwise one byte more than is
compared or reported. The limits of a transaction bound that sum, so `max_read_bytes` does not apply. Validating the earlier
reads instead was rejected: its second round trip would race with the next holder of a contended key.

**Test.** `TestFailedConditionIsReportedBesideValuesAboveTheReadLimit` failed before the fix. The finder's script exits 0.

**Cost.** One more field in the peer protocol. The leaseholder still loads each value from its store.
