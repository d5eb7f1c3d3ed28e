# One slow S3 connection stalled a command without a limit

**Found by** a model that wrote none of the code, testing backups on real processes at 17f167f2.

**Symptom and cause.** One response arrived at 1,000 bytes/s. Each byte extended the idle timeout, so `backup verify --timeout 10s` was still running after 50 s.

**Fix.** A slow connection and a [slow link](slow-link-times-out.md) look alike, so no slow request is canceled. It gets a second attempt on another connection, and the first result counts. That starts after 2 s for a small request, and after a third of `--timeout` for a large one. Only one large hedge runs at a time, so a slow link is not divided further. An attempt below 4 KiB/s fails. The original case takes 4 s.

**Test.** `TestS3ReadLeavesAConnectionThatTrickles`.
