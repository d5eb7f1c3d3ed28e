# A slow merge delayed garbage collection

Suspected by a model that wrote none of the code, reviewing v0.2.0, and reproduced in virtual time by the model that fixed it.

**Symptom.** Under light, steady writes, the merges saw a new collection plan only 57 s after it was published, with tables of 8 MiB. Tables of 32 MiB would take four times as long.

**Cause.** Since d725ae0e, a merge can run at 128 KiB/s. No flush interrupts one in the lower tier, and only the next round of merges looks for garbage and expired outcomes.
The suspected wait for the merger's mutex does not exist: only the goroutine of the merges takes it. A full disk ended the pacing within a second, as intended.

**Fix.** A merge that began under an earlier plan continues at 1 MiB/s or more, the minimum of v0.1.2.

**Rejected.** Ending the merge at each new plan would write small tables, as often as ten times a second with a short retention.

**Test.** `TestSlowMergeEndsSoonAfterACollection` fails without the fix.

**Cost.** Once per collection, the rest of one merge runs faster than the flushes demand. That was not measured under load.
