# A limited scan failed on a range beyond its page

**Found by** a model that wrote none of the code, testing real processes.

**Symptom.** About a fifth of the scans whose rows were all in healthy groups failed, because the next range had no majority.

**Cause.** A page reads a window of ranges in parallel. It consumed their results in key order, but reported any failure at once.

**Fix.** A failure counts only once the page reaches its range. That also covers expired history.

**Test.** `TestLimitedScanIgnoresAFailedRangeBeyondItsPage` fails without the fix. The finder's script exits 0.

**Cost.** A scan that does need the failed range fails after the earlier ranges have answered.
