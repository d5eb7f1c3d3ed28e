# Garbage merges kept the old disks full during growth

**Found by** a model that wrote none of the code, testing the limits of load, data and disk.

**Symptom.** While a node gave away a third of its rows, its files grew from 493 to 568 MiB.

**Cause.** A merge around a removed span excises it from all runs, and each file stays whole until all its keys are merged. Those excised bytes counted only in a tier without other merges due, whose cursor runs at 1 MiB/s under light writes.

**Fix.** The excised bytes of all files count, beyond one table per run for a tier with a cursor. Above 1/16 of the store, the garbage merges finish those files in key order before they split others.

**Test.** In `TestFilesShrinkWhileTheSpansOfOtherReplicasAreRemoved`, the files grew by 15% before.

**Cost.** None in `BenchmarkLargeStoreWrites/100GB`, whose write amplification stays at 4.8. With a threshold of 1/8, the original script's files still grew by 13% at first.
