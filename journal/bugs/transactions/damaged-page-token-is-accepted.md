# A damaged page token was accepted

**Found by** a model that wrote none of the code, testing the API.

**Symptom.** Of the 136 single-bit changes of a token, about 27 returned other rows without an error.

**Cause.** The node's token had no checksum. [An earlier fix](../clients/damaged-sharded-page-token-is-accepted.md) had covered only the Go client's sharded tokens.

**Fix.** Version 3 ends with a CRC-32. Version 2 is still read. A new token whose version byte became 2 is refused for its four trailing bytes.

**Tests.** `TestDamagedPageTokenIsRejected` tries every change of one byte and every truncation, and failed before the fix. `TestPageTokensOfEveryVersionDecode` has a fixture of each version.

**Cost.** Four bytes.
