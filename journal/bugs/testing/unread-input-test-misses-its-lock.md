# The test of a silent client behind unread input misses its lock

**Found by** CI, once, under the race detector. Both cases of `TestUnreadInputKeepsNoTransactionOfASilentClientOpen` waited for 2 minutes
for a lock, and saw `lock_count=0`.

**Trace.** Four instrumented copies ran with the race detector on four cores. Each ended with a commit, whose error names the cause of an abort.

| Form of the test | Cases that saw no lock in 15 s | Cause |
|---|---|---|
| Heartbeats stop, then the test asks for the lock | 12 of 27 | Statuses took seconds, and the node rightly releases the lock after 0.8 s of silence. Most also counted a recovery |
| Heartbeats continue until the lock is seen | 6 of 21 | Recovery had aborted all six transactions |

Three more cases lost their streams. The one with a message had a node that found itself isolated.

**Cause.** The test sent 100 reads of 1 MiB at once. Under the detector, that delays the nodes' messages until they suspect each other: the failed cases
counted up to 24 elections. The aborts are safe, and unrelated to the rule under test. Such a burst [is a known issue](../clients/burst-of-large-reads-delays-pings.md).

**Failed attempt.** The second form came from reading the code alone, and removed only one of the two causes.

**Fix.** The test also sends its reads one at a time, and only 48, because the unread ones become a burst when it receives at last. It starts again
if its lock is gone and a node has counted a recovery. It passes only once a commit is refused for missing heartbeats: without that check, one run of a mutant passed. The product is unchanged.

**Test.** Both cases fail if `showsLiveClient` counts all unread input, and both fail if it ignores arriving input.
