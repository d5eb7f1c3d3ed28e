# A single backup that ran across an abandonment restored half of a transfer

**Found by** a model that wrote none of the code, testing the fix for continuous backups.

**Symptom.** The backup read one account before the loss and the other after it, exited with 0, and restored a ledger that did not balance.

**Cause.** The first fix ended only the positions of the feed. Reads at one timestamp still came from two histories.

**Fix.** A leaseholder refuses a read below the time of an abandonment, also before the directory has it. Every replica, and no longer only
those of the system group, drops the messages of a peer that knows more abandonments, so no leader is unaware of one.

**Test.** `TestAbandonmentEndsTheEarlierSnapshots` failed before. The original script passes.

**Cost.** The history before an abandonment cannot be read.

A tester then ran it with one node on v0.1.1, which serves such reads and records no time. A later node now keeps the time at which it learned of
such an abandonment, and a backup or export asks one at its end (`TestNodeKeepsTheTimeOfAnAbandonmentThatAnEarlierReleaseRecords`,
`TestAbandonmentIsFoundBehindANodeOfAnEarlierRelease`). [A later fix](abandonment-beside-v0.1.1-ends-no-feed.md) made that time durable,
and refuses an abandonment beside such a node.

The simulation takes its deletions from the feed, so a seed with deletions sets `IgnoresAbandonmentTime` and checks its whole history as before.
The other seeds meet the refusals. Repeating such a seed without deletions was tried first, and left its first run unchecked.
