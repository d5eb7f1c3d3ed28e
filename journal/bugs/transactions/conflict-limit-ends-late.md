# The conflict limit outlasted its conflicts by over 2 s

**Found by** a model that wrote none of the code, [reviewing changed tests](../../reviews/independent-tests-after-v0.1.1.md). The limit's unit test allowed 3 s for its end, and an earlier form 2 s.

**Cause.** 4e956e72 lowered the least limit from 32 open transactions to 2, and kept the rise of a sixteenth per interval. With 400 open transactions, the limit ends above 1,600, and it had reached 1,372 after 2 s.

**Fix.** After 20 intervals without a conflict of a counted transaction, the limit rises by an eighth. A load that still conflicts keeps the slower rise, for which the thresholds were tuned.

**Test.** `TestConflictLimitHoldsOnlyWhileConflictsOnManyKeysOutnumberCommits` allows 2 s again, with and without commits. It failed without the fix.
