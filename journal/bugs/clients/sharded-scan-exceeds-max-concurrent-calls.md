# One sharded scan exceeded `MaxConcurrentCalls`

Found by a model that wrote none of the code, testing the clients.

**Symptom.** With 240 shards and a limit of 100 calls, every sharded scan of an idle `DB` failed as overloaded.

**Cause.** The scan started all shards at once, and each page counts as a call.

**Fix.** A scan uses at most 1/256 of the limit, and at least one call. The default limit still gives all 256 shards at once; a lower one makes scans slower.

**Test.** `TestShardedScanFitsInALowCallLimit` failed before. The finder's script passes.
