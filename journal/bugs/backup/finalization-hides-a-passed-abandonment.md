# After the finalization, a backup that had passed an abandonment was not marked

**Found by** reading the rule for [marks](restore-combines-both-sides-of-an-abandonment.md), while tracing [a needless one](finalization-and-earlier-abandonments.md#a-needless-mark). v0.2.1 has the bug.

**Symptom.** An abandonment on v0.1.2 lost a transfer that the backup had. The cluster returned to v0.1.1, where the backup continued. It was then upgraded and finalized, and only then did the new
backup command run. That ended the backup without a mark, and a restore had a total of 270 instead of 300. Without the finalization, the same steps marked the location.

**Cause.** `GetRestore` reported only the latest time, and the finalization replaces that with its own date. The date followed the recovery point, so the backup seemed to have ended before the abandonment.
A second abandonment hid the first in the same way.

**Fix.** The response also has the original time of every abandonment, which the directory already stores. The command marks the location if one of them lies between its oldest snapshot and its recovery point.
Earlier commands ignore the new field. If a node of an earlier release responds, the command has only the latest time, as before.

**Tests.** `TestLaterTimeDoesNotHideAPassedAbandonment` failed without the fix, and `TestFinalizationKeepsTheOriginalTimesOfAbandonments` covers the response. On processes, the restore is now refused.
