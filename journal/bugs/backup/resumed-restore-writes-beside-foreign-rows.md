# A resumed restore wrote beside another client's rows

Found by a model that wrote none of the code, reading the operator's tools.

**Symptom.** A restore that finds another client's write after the closing stops without writing. Its repetition wrote rows of the backup until it reached the block of the foreign row.

**Cause.** A resumed restore cannot require an empty cluster, and compared each block only just before writing it.

**Fix.** It compares all blocks before its first write.

**Test.** `TestResumedRestoreWritesNothingBesideARowOfAnotherClient` failed before.

**Cost.** A resumed restore reads the backup and the restored rows once more.
