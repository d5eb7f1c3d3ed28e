# A second restore counted the delay of the first as age

**Found by** a model that wrote none of the code, as a lead. It was reproduced on the directory's arithmetic, not on processes.

**Symptom.** A restored cluster discounts the time before its opening for a rule of any age. Its backup did so only within the longest age or retention
that it had. So if it was backed up without its rule, as after `--skip-settings`, and the rule was set in the next cluster, a row with 9 hours left was
overdue by 327 hours. With the rule in each backup, a chain of three restores was exact.

**Fix.** `ComputeAgeTimestamp` always discounts the source's own restore.

**Test.** `TestRowIsNoOlderAfterAChainOfRestores`, whose case without rules failed before.

**Cost.** One timestamp describes all restored rows. So in every later restore from such a source, its newer rows also expire later, by up to that delay
and at most by one age.
