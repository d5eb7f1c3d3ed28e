# A large commit on a slow link deposed healthy leaders

**Found by** a model that wrote none of the code, testing [the fix](leader-that-cannot-replicate-keeps-its-leases.md) that caused it.

**How it showed.** At 40 Mbit/s, five commits of 15 MB caused about 100 elections. Some failed after 30 s, where the previous release took under 7 s.

**Cause.** Only a commit or a confirmed lease query counted as a leader's progress. Both wait behind large entries on the connection, so the node became slow and resigned. Its successor then met the same write.

**Fix.** A loop's wait for its followers is a stall only beyond 1 s per MiB of its uncommitted entries of 64 KiB or more, up to 32 s. That allowance lasts until the wait ends.

**Tests.** `TestLargeCommitOnASlowLinkDeposesNoLeader` fails without the fix. `TestLeaderThatCannotReplicateALargeCommitLosesItsLease` checks that the allowance ends.
One run of the finder's script with each binary, at 40 Mbit/s:

| Binary | Seconds per commit | Elections, of which 7 are initial |
|---|---|---|
| Without the fix | 6.0 to 15.3 | 103 |
| With the fix | 6.4 to 6.6 | 7 |
| dec039d | 6.0 to 6.6 | 7 |

The script fails only above 18 s, so that run passed without the fix too. With all three binaries, some small calls time out behind the transfer.

**Cost.** If a leader's frames are lost on connections that stay up, its large uncommitted entries delay its replacement by the allowance. The transport's detection of a failing connection is not delayed.

**Limit.** The allowance assumes 1 MiB/s to a follower, and does not measure the link. A leader whose large entries take longer still counts as stalled.
