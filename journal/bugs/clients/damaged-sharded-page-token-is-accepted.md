# A damaged page token of a sharded scan was accepted

Found by a model that wrote none of the code, reading the clients.

**Symptom.** A token with a flipped bit resumed the scan at another timestamp. By the code, a truncated one repeats or skips rows.

**Cause.** The token had no checksum.

**Fix.** Version 2 ends with a CRC-32. Version 1 is still read, without that protection.

**Tests.** The damaged tokens in `TestShardedPageTokenPinsItsTimestampAndDirection` failed it before. `TestShardedTokensOfEveryVersionDecode` has a fixture of each version.

**Cost.** Four bytes. An earlier client refuses a new token.
