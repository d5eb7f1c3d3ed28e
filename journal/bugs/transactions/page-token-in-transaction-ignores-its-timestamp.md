# A transaction ignored the timestamp of a page token

**Found by** a model that wrote none of the code, testing the API.

**Symptom.** A scan outside a transaction returned one balance and a token. A transaction continued from that token after a transfer, so the two pages showed half of it.

**Cause.** A transaction reads its own snapshot. It refused `read_timestamp`, but accepted any token.

**Fix.** It remembers the tokens that it has returned, and refuses all others with `INVALID_ARGUMENT`. The token's format is unchanged.

**Test.** `TestTransactionRefusesThePageTokenOfAnotherSnapshot` failed before the fix. The finder's script exits 0.

**Cost.** A program that used a token as a cursor across transactions must start its span after the last key.
