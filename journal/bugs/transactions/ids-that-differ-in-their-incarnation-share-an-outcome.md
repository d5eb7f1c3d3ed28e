# IDs that differed only in their incarnation shared an outcome

**Found by** the model that fixed [the same mistake for record keys](outcome-of-id-with-another-record-key.md).

**Symptom.** `GetOutcome` of an unused ID reported the commit of one with the same node, deadline, nonce and record key. The new test showed more:
after a restart of the node, a transfer with the second ID was reported as committed, and wrote nothing.

**Cause.** Locks, records, resolution markers and outcomes are stored under the deadline and the nonce alone.

**Fix.** The stored nonce is the client's, masked with the incarnation, so the two are different transactions in every lookup. A node reports its incarnation
with bit 30 set. An ID without that bit is from an earlier release and is looked up unchanged, so its outcome stays queryable.

**Rejected without a trial.** An incarnation in the stored outcome would have left the locks and markers shared.

**Tests.** `TestIDWithAnotherIncarnationHasItsOwnOutcome` and `TestIDThatRepeatsANonceAfterARestartIsAnotherTransaction` failed before the fix.
`TestStoredNonceOfAnIDIsStable` and the compatibility fixtures cover the stored format.

**Cost.** An earlier release would not find the new outcomes, so it must not open the store. Error messages show the masked nonce.

**Limits.** IDs of an earlier release still share their outcomes until those expire. Two different nonces of two incarnations collide as rarely as two random nonces of one.
