# A large request kept other commits past their deadlines

Found by a model that wrote none of the code, testing the clients.

**Symptom.** A node paused with a batch of 15 MiB outstanding. A commit with a timeout of 1 s on the same connection returned after 12.4 s.

**Cause.** A commit past its deadline waits until its node counts as silent, and large requests extend that by 0.8 s per MiB.

**Fix.** The extension keeps only the connection. Overdue commits are released after `SilenceTimeout`.

**Test.** `TestLargeRequestDoesNotExtendTheWaitOfAnOverdueCommit` failed before. In the finder's script, the commit returns after 1.0 s.

**Cost.** A commit whose response is held up behind a slow upload past its deadline is ambiguous.
