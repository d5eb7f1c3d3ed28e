# An error's details exceeded gRPC's default metadata limit

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** With a key of 2 to 4 KiB, Python's library turned some failed conditions into `RESOURCE_EXHAUSTED`, which leaves the outcome unknown.

**Cause.** The trailers held the key, 2 KiB of the value and three copies of the message, mostly in base64. That exceeds 8 KiB.

**Fix.** If a status would exceed that, the middle of its message is left out, and then the current value is truncated. The key and the
transaction ID stay whole, because programs act on them.

**Test.** `TestErrorFitsTheDefaultMetadataLimit` uses a client with that limit, and failed before the fix. The finder's script exits 0.

**Cost.** Beside a key above 2 KiB, unary calls and `Transact` may return less than 2 KiB of the value, with `current_value_truncated`.
