# A slow receiver counts as silent

**Found by** a model that wrote none of the code, attacking the fixes for slow downloads. 98315f1 has the bug too, and it is still open.

**Symptom.** A transaction put 1 MB during a download of 28 MiB at 1 MB/s. The node aborted it for missing heartbeats.

**Cause.** The put filled the input buffer of the paused direct stream, so only output could show a live client. A full socket accepted none for over 800 ms.

**Failed attempt.** 2d92aac9 counted the bytes that the peer had acknowledged, and the finder's script passed. Another model then showed that a paused client's kernel
acknowledges output too, until its buffer is full. Its locks lasted up to 27 s instead of 1 to 9 s. That blocks other clients, while the abort is definite and retried, so the change was undone.
Applying it only above 32 KiB of unread input would have kept that regression for clients that pause during an upload.

**Test.** `TestAcknowledgedOutputIsProgressWithoutAnotherWrite` is expected to fail. So is `TestOutputAloneIsNoHeartbeat`, for those 1 to 9 s.
