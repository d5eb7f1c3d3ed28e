# A rolling upgrade refused large gets

**Found by** a model that wrote none of the code, testing [the queue of large gets](../transactions/deferred-reads-are-never-shed.md) on real processes.

**Symptom.** Through a coordinator of 98315f1, over a fifth of the gets of 200 KB failed with `OVERLOADED` at a load that either build served alone.

**Cause.** That fix refuses a read so that its router repeats it, but an earlier coordinator fails it. Its author had wrongly accepted that as a cost.

**Fix.** A router that repeats reads marks their call IDs, which other nodes only echo. No other read is refused.

**Test.** `TestLargeReadsOfAnEarlierReleaseAreNotRefused` fails without the fix. The finder's script exits 0.
