# A rollback behind a download kept its locks

**Found by** a model that wrote none of the code, testing the clients. [69727fa2](slow-upload-never-commits.md) caused it.

**Symptom.** A transaction was rolled back, or left idle, while its `DB` received 45 MiB at 1 MB/s. Its key stayed locked for 28.9 s instead of 5 s.

**Cause.** The node stops reading a stream above 16 MiB of unsent responses. The client [repeated a rollback](rollback-behind-an-upload-keeps-locks.md) only behind large requests.

**Fix.** It also repeats one while the connection receives 4 KiB per `SilenceTimeout`. A frame that arrives more slowly counts as silence, which closes the connection.

**Test.** Both cases of `TestRollbackOvertakesADownload` fail without the fix. The finder's script passes with a rollback on both kinds of stream, and an idle transaction's lock lasts 5.5 s.

**Cost.** A busy connection whose rollback is unanswered for 400 ms for any other reason also opens temporary connections, one at a time.

**Still open.** As behind an upload, a transaction whose write is unanswered is not idle.
