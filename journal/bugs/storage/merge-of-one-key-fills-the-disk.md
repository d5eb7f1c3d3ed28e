# The merge of one key's history filled the disk

**Found by** a model that wrote none of the code, testing the limits of load, data and disk.

**Symptom.** With 400 MB of retained versions of one key and 260 MiB free, the merge staged up to 340 MiB, was discarded and began again. Puts got `DISK_FULL`, and once a node exited.

**Cause.** Pebble's excise cannot end within a prefix, so a merge writes all retained versions of a key before it frees any. Nothing estimated that output, and the garbage of the keys after it waited too.

**Fix.** The merge estimates the retained bytes first. If they do not fit beside a margin, all merges pass over that key until they do. A running merge of a long history keeps half of that margin.

**Test.** `TestMergesPassOverAHistoryThatExceedsTheFreeSpace` failed before. The original script staged at most 13 MiB, and kept 217 MiB free.

**Not fixed.** That key's expired versions stay meanwhile, which is a known issue. An epoch in the prefix would divide a history, but changes the format of every table.
