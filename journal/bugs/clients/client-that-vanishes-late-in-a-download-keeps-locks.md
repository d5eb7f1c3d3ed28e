# A client that vanished late in a download kept its locks

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** A Go client held a lock, and lost its network after 33 of 45 MiB. The key stayed locked for 25 to 28 s instead of 1 s.

**Cause.** A direct stream is paused above 16 MiB of unsent responses, and resumed only at the end of the flush. Below that limit, `showsLiveClient`
[assumes that it is read](vanished-client-with-unread-responses-keeps-locks.md), so old heartbeats in its socket counted at every check.
The node's idle timeout had hidden most of that until [69727fa2](slow-upload-never-commits.md).

**Fix.** Each check of heartbeats first resumes a stream that is within its limits, as gRPC streams already did.

**Rejected without a trial.** Requiring output whenever a flush is blocked would take more slow receivers for silent. The node's idle timeout would abort slow uploads again, and still exceed 1 s.

**Test.** `TestOldInputBehindABlockedFlushIsNoLastingHeartbeat` fails without the fix. In the finder's script, the lock lasts 0.78 s at 100 Mbit/s and 0.86 s at 1 Gbit/s.

**Cost.** A stream with an open transaction accepts further reads before its flush has ended, within the same limits.
