# Rate-limited moves held the fetch slots of a repair

**Found by** a model that wrote none of the code, by reading. The simulation reproduced it.

**Symptom and cause.** A loop receives eight streams of rows at a time. With eight moves under a low `--copy-bytes-per-second`, a repair on the same loop waited until one had finished.

**Fix.** A repair does not count the moves that are throttled.

**Test.** `TestRateLimitedMovesDelayNoRepairOnTheirReceiver` failed before the fix.

**Cost.** A loop can have sixteen open streams.
