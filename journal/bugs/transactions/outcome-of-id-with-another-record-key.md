# GetOutcome confused IDs that differ only in their record keys

**Found by** a model that wrote none of the code, following up suspected wrong answers.

**Symptom.** A client built two IDs with one deadline and nonce. The one that never ran was reported as committed, and the one
that had committed as aborted.

**Cause.** Internally, the deadline and the nonce name a transaction, but a stored outcome is found through its record key too. Four
lookups left the key out: that of a live record, of a running recovery, of the rejected requests that share an outcome query, and of
the open transaction that a step continues. The last let a step with the other ID commit half a transfer. A leaseholder that
joined the other ID's recovery would have discarded committed locks.

**Fix.** All four compare the record key. The second ID is still refused as already used, and its outcome is `ABORTED`.

**Rejected.** Hashing the key into the nonce would have hidden the outcomes that earlier releases stored.

**Tests.** The four tests with `AnotherRecordKey` in their names, in `hazards/transaction_id_test.go`, failed before the fix. The
finder's script exits 0.

The incarnation had [the same gap](ids-that-differ-in-their-incarnation-share-an-outcome.md).
