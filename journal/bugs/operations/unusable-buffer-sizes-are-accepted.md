# Unusable buffer sizes were accepted

**Found by** a model that wrote none of the code, testing the operator's tools and the clients.

**Symptom and cause.** With `--memtable-bytes=1`, an import of 46 MB was unfinished after 25 s instead of 1 s. `--cache-bytes=9000000000000000000` made a node panic under load.

**Fix.** The write buffer must have 512 KiB, and the cache must fit the memory.

**Test.** `TestUnusableBufferSizesAreRefused` failed before.

**Cost.** Such a command line no longer starts. At 1 MiB, that import still takes 16 s.

**Wrong guess.** The minimum was first 1 MiB. That refused the 512 KiB with which an earlier reproduction works, so it is 512 KiB.
