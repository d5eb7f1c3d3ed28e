# A test of unread streams did not always pause its input

`TestUnreadStreamLosesOnlyTheTransactionThatBlocksARequest` failed once in CI: its second transaction was aborted at the idle timeout.

The test promises heartbeats and sends none, because it expects the node to have stopped reading the stream. A node notes that only when input arrives while its unsent responses exceed the limit.
If all 48 reads arrive before that, the node still reads, hears nothing, and rightly aborts. Without the reads that pace them, the test fails in this way in 6 of 6 runs.

The test now sends its last read after the rival commit, which takes 800 ms. Its limits and assertions are the same. It passes 6 of 6 runs with the pacing, and 6 of 6 without.
