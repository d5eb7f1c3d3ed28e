# A slow receiver counted as silent

**Found by** a model that wrote none of the code, attacking the fixes for slow downloads. 98315f1 has the bug too.

**Symptom.** A transaction put 1 MB during a download of 28 MiB at 1 MB/s. The node aborted it for missing heartbeats.

**Cause.** The put filled the input buffer of the paused direct stream, so only output could show a live client. A full socket accepted none for over 800 ms.

**Fix.** The stream counts the bytes that the peer has acknowledged, on Linux.

**Test.** `TestAcknowledgedOutputIsProgressWithoutAnotherWrite` fails without the fix. The finder's script passes, and a vanished client's lock lasted 0.78 to 0.87 s in four runs.

**Cost.** One more system call per 50 ms for a stream with an open transaction.
