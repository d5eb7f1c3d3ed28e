# One unresolved row and a long absence made a group refuse new keys

**Found by** a model that wrote none of the code, testing [the refusal of unresolved rows](unresolved-row-is-served.md).

**Symptom.** A group had one unresolved row, and a node was absent while 100,000 idempotency keys were deleted. All of them became unresolved,
and 13 to 16 of 20 new keys between them were refused.

**Cause.** [An earlier fix](key-lists-delete-the-last-copy-of-a-row.md) turned off the key lists of the whole group for any difference. No replica stored that a pass had found all of them.

**Fix.** A replica stores [that fact](key-list-deletes-the-last-copy.md). After a complete pass, a key list spares only the disputed rows.

**Test.** `TestKeyThatWasDeletedDuringAnAbsenceServesBesideAnUnresolvedRow` was the expected failure. The finder's script now has 0 of 20 refusals, and one unresolved row.

**Limits.** Cluster version 1 has no disputes, so there a difference still spares all rows but the expired ones.
