# `import --overwrite` accepted two values for one key

Found by a model that wrote none of the code, testing the operator's tools.

**Symptom.** An input had a key with its current value and, 4 MiB later, with another. Up to 10 of 30 imports exited with code 0.

**Cause.** The decision used the version that was read, but the write checked only the value. A write of an equal value in between went unnoticed.

**Fix.** The read and the write are one transaction, which validates the version.

**Test.** `TestOverwriteRejectsTwoValuesOfAKeyWhenOneIsItsCurrentValue` failed at its first key before. In the finder's script, 0 of 30 imports succeed.

**Cost.** Rows that all exist already need a commit step too. It was not measured.
