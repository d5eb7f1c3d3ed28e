# Through a proxy, a backup canceled its uploads on a working slow link

**Found by** a model that wrote none of the code, testing backups on real processes at 17f167f2.

**Symptom and cause.** The buffers toward a proxy took 5 MB at once, and drained at 60 kB/s. The connection looked idle, so each upload was canceled after 20 s and sent again, until the backup failed.

**Fix.** The idle timeout grows by the time that the unanswered bytes need at 4 KiB/s. A dead connection is left by the [hedge](slow-connection-stalls-a-command.md) instead. An unreachable store still ends the command after `--timeout`, through the small renewals of its lease.

**Rejected.** Counting acknowledged bytes, which also stop once the proxy has buffered the upload.

**Cost.** The original case now takes 124 s and sends 27 MB for 20 MB of rows (one run). The finder measured 98 s without the proxy.

**Test.** `TestS3UploadFinishesAfterAProxyHasBufferedIt`.
