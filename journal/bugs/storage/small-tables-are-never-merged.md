# Small tables without overlap were never merged

**Found by** a model that wrote none of the code, testing the limits of load, data and disk.

**Symptom.** With a history retention of 200 ms and 10 puts per second, a node had 1,650 tables after 90 s, and its CPU time rose steadily.

**Cause.** Each round of collection flushes. Outcomes and changes sort by time, so their tables overlapped no others, and only overlap made a merge due.

**Fix.** The sweep joins 16 neighboring tables that would fit one. It measures them before compression, or it would merge full tables of compressible rows forever.

**Test.** `TestSmallTablesWithoutOverlapAreMerged` failed before. The original script had 19 to 35 tables.
