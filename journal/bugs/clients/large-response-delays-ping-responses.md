# A large response delayed the response to a ping

**Found by** `TestLargestTransactionIsWrittenAndRead`, which failed once under the race detector on a busy machine.

**Trace.** Two copies of the test ran for 70 s with the race detector, on three cores with nine busy loops, and dumped their goroutines whenever the client found a node silent.
In 20 of 43 dumps a stream's sender was encoding a large response.

**Cause.** Ping responses waited behind that encoding.

**Fix.** Another goroutine encodes, and the sender answers pings meanwhile. The same run then had 21 dumps.

**Test.** `TestPingIsAnsweredWhileALargeResponseIsEncoded` fails if a ping does not signal the sender.

**Not fixed.** One of five runs under that load still failed. Its dump showed event loops that copied a scan page, and a loop also reads the pings of its direct streams.
Answering them beside the loop was rejected: clients would then stay on a node whose loop is stuck.
