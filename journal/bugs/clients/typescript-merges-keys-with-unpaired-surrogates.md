# TypeScript mapped different strings to one key

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** Two request IDs that ended in half of an emoji shared a key, so the second transfer was reported as a duplicate.
`put(key, undefined)` and Python's `put(key, None)` stored an empty value.

**Cause.** `Buffer.from` substitutes U+FFFD, truncates the elements of other arrays and aliases an `ArrayBuffer`. protobuf takes
`None` as unset.

**Fix.** `encodeBytes` accepts only well-formed strings and `Uint8Array`s, and `encode_bytes` only `str` and `bytes`.

**Test.** `arguments.test.ts` and `test_arguments.py`.
