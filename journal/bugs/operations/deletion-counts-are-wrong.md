# `CountRows` counted a rewritten row, and `delete-span` reported too few rows

**Found by** a model that wrote none of the code, testing expiry.

**Symptom.** A count included an account that an acknowledged add had rewritten. Beside commits of 4 MiB, a deletion of 100,000 rows
reported about 73,000.

**Cause.** A count read only the store, which lacks the sums and commits in memory. The write budget delayed the Prepare of a deletion,
which then committed without a caller. A request that was sent again during its search could also respond first, with no rows.

**Fix.** A count drops rewritten rows as a deletion does. A deletion responds when its Prepare ends, takes no write budget, and ignores its
repetitions. A page also samples up to 10 keys instead of 4.

**Test.** `TestCountOmitsARowWhoseNewerVersionIsNotStoredYet`, `TestSpanDeletionCountsAPageThatFollowsLargeCommits` and
`TestSpanDeletionCountsAPageThatIsSentAgainDuringItsSearch` failed before. Both original scripts pass.

**Cost.** A count repeats a page during whose search a flush began or ended.

The first fix still counted a row whose acknowledged put was unresolved, if the prefix had keys in every group: that snapshot waited for no
lock. It now does (`TestCountOmitsARowWhoseAcknowledgedPutIsNotResolvedYet`).
