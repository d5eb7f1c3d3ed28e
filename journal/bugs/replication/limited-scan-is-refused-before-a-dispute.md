# A limited scan was refused for a row after its last one

**Found by** a model that wrote none of the code, testing [the refusal of unresolved rows](unresolved-row-is-served.md).

**Symptom.** A scan with a limit failed with `differ at key`, although its page ended before that key.

**Cause.** A page reads several ranges in parallel, each with the whole remaining limit. A range that reached an unresolved row within that limit
refused all its rows, also if the earlier ranges had left room for fewer.

**Fix.** The coordinator reads that range again with the lower limit.

**Test.** `TestLimitedScanEndsDirectlyBeforeAnUnresolvedRow` fails without the fix.
