# The queue of preloads had no limit

**Found by** a model that wrote none of the code, reading the store at dec039d. It was shown in a unit test, not on real processes.

**Symptom and cause.** At most 32 preloads read the disk, but any number could wait for them, each with a goroutine and a copy of its request.

**Fix.** From 4,096 pending preloads on, the event loop reads by itself. It then takes requests only as fast as the disk serves them.

**Cost.** In that state, requests for cached keys wait behind the loop's reads. The limit counts requests, not their bytes.

**Test.** `TestPreloadsThatWaitForAStalledDiskAreBounded`.
