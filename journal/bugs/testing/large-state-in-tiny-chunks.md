# The test of large values sent megabytes in chunks of 256 bytes

**Found by** `TestLargeValueSeedsKeepEveryRow` with the seed 92000425, in a run of new seeds.

## Symptom

A replica was still behind 60 s after the last fault.

## Cause

The test was wrong. The seed sets `SnapshotChunkBytes` to 256, a size meant for values of a few bytes. A real node always uses 1 MiB.
The leader's state had 1.67 MB, and a stream has one chunk in flight. Its 6,531 chunks took 62 s at a round trip of 9.5 ms,
in one stream that never stalled. With a longer wait, the same run converged 2.2 s after the timeout and passed every check.

| Chunk | The round ends at |
|---|---|
| 256 bytes | 66.7 s |
| 4 KiB | 6.9 s |
| 1 MiB | 4.5 s |

## Fix

This test raises chunks of 256 bytes to 4 KiB, the smallest window of a real node. It already resets the size of pieces for
the same reason. Its timeouts, workload, seeds and checks are unchanged.

The cost is that chunks of 256 bytes no longer meet large values here. `TestSeedsKeepEveryGuarantee` still uses them.

## Test

`-run TestLargeValueSeedsKeepEveryRow -seed 92000425` fails without the change and passes with it.
