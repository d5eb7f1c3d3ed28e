# Large reads in transactions closed their stream

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** 40 transactions of one `DB` each read 15 MiB. The node closed the stream, and 8 unrelated transactions failed with lost contact.

**Cause.** A stream shed only reads outside transactions, because the error of a step must imply an abort, and a commit may be queued behind that step. The responses
of steps therefore passed the stream's limit of 256 MiB.

**Fix.** The coordinator asks the stream before it answers a read above 4 KiB (`RowLimiter`), and aborts that transaction with `OVERLOADED` if there is no room.

**Test.** `TestMultiplexShedsReadsOfTransactionsByAbortingThem` fails without the fix. In the finder's script, all 274 large and 184 small transactions commit.

**Cost.** Such a transaction is retried from its start.
