# A replica copy omitted rows beside large values

**Found by** a model that wrote none of the code, testing moves under writes of 300,000 bytes.

**Symptom.** The new replica lacked up to 2,057 of 3,000 old rows, became the leaseholder, and let a second `PutIfAbsent` commit. v0.1.0 and v0.1.1 have the bug.

**Cause.** `writebuffer.CopyViews` used `arena.appendRow`, which kept a row of 256 KiB or more instead of copying it. Since 91d44bd1 a flushed buffer returns such rows to a pool,
so a later write overwrote a row that the exporter had yet to read. The exporter could then end its stream at the other row's key, and all spans between counted as complete.
The simulation poisons freed memory, but its values were all small.

**Fix.** `appendRow` always copies. Only the commit of a batch, which took the row from the pool, passes its ownership.

**Test.** `TestExportKeepsItsRowsWhenLaterWritesReuseTheBuffer` exported 1 of 4 rows before.

`TestLargeValueSeedsKeepEveryRow` brings such values into the simulation. With the seeds' own small chunks and checkpoint intervals and with random flushes, it found the bug only by luck.
So half of its seeds use the default sizes, and a source flushes in the midst of its streams. With poisoning, three of its first eight seeds then failed without the fix.

**Cost.** A stream copies the large buffered rows of its spans once.

**A wrong setting of that test.** Seeds 72000073 and 72000379 had a small commit that timed out without a fault, and sent nothing. They had kept the seed's pieces of 400 bytes.
A coordinator sends one piece per 4 ms, so one value of 1 MiB paused its pieces for up to 10 s, against milliseconds on a real node. The test now uses the default size. A model that did not write the change confirmed the cause, and saw 12 of 16 seeds fail without the fix, against 7 before.
