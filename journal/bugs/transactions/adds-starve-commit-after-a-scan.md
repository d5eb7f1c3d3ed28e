# Adds starved the commit of a scanning transaction

**Found by** a model that wrote none of the code, testing real processes.

**Symptom.** A transaction scanned a span with a hot key and wrote elsewhere. Its commit waited 8.5 s and failed as unavailable. Reads of the keys that it wrote waited as long.

**Cause.** The validation waited for an instant without any write lock in the span, claimed nothing, and looked for changes only afterwards.
The validation of a single key likewise waited for locks although its version had already changed.

**Fix.** A blocked Prepare first looks for a certain conflict, and does so again for the blocking key while it waits. It also claims its spans, under the
[common rule](adds-starve-writer-of-two-keys.md). A validation in pieces waits for its keys only before the first piece and after the last.

**Tests.** `TestCommitThatMustConflictFailsWithoutWaitingForLocks` fails at dec039d for a get and for a scan. The finder's script exits 0, with a conflict after 8 ms.

**Cost.** A Prepare that has to wait looks up its read keys, and one piece of its spans, once more.
