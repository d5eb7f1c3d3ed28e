# One slow result delayed a page of a scan

**Fixed.** Found by seed 60015685 of the simulation.

**Symptom.** Without a fault, a page with a timeout of 1.5 s took 1.15 s.

**Cause.** A page can end early only between results, and only a result with sparse rows had a time limit. At the background share, a dense one took any time.

**Fix.** A dense result is truncated after the same time, or 100 ms if that is longer.

**Test.** `TestSlowScanOfDenseRowsReturnsThoseThatItHas` failed without it. It replaces the test of the seed, which runs something else after almost any change.
The seed passes on 17f167f2 with only this fix.
