# Backups in object storage, from several processes

## Problem

A backup went only to a local directory, through one process: 2 TB took 2 hours to save and 5 to restore. The directory code relied on
three things that S3 lacks: a lock that ends with its process, renames that kept the file numbers consecutive, and files written as streams.

## The library

| Option | Verdict |
|---|---|
| `aws-sdk-go-v2/service/s3` without the `config` module (chosen) | The search for credentials, with its metadata service, is in modules that are not linked. So "no fallback" holds by construction |
| `minio-go` v7.4.1 | Its source is half the size, but it brings more modules from more authors. Only its dependencies were examined |
| `config.LoadSharedConfigProfile` for the credentials file | Would link those modules again. An INI parser reads three keys instead |

What the source of the chosen one (v1.116.1) showed, and what follows:

| Finding | Consequence |
|---|---|
| Without `BaseEndpoint` it derives an Amazon host from the region | An empty endpoint is refused before a client exists |
| Its retryer makes 3 attempts from a shared quota, and ends before the caller reads the body | It is off. One loop repeats the request and the read of its body for `--timeout`, with the library's classification of errors |
| That classification lacks 409 `ConditionalRequestConflict` | Added. An untrusted certificate is excluded |
| Its HTTP client follows 307 and 308 to any host | Replaced by one that follows none |
| It can add newer checksums to uploads, which not every server knows | Only `Content-MD5` is sent |

A test that cuts every response in half found two more errors that were not retried: a broken body of a successful PUT, and one of a 412.
The latter appeared only against SeaweedFS.

A conditional PUT whose response is lost conflicts with itself when it is repeated. The store then compares the object with what it sent.
That cannot help once another process has changed the manifest again, so every edit of the manifest is also idempotent.

**No multipart uploads.** Files shrank from 64 to 8 MiB, are built in memory, and are sent whole. A killed process leaves no parts
that cost money, and the limits on their size and count do not apply. 2 TB are 240,000 objects. Reads are ranges of 8 MiB, because a restore
consumes a file for seconds, and a response that stays open for that long meets idle timeouts.

## Dividing a backup

| Option | Verdict |
|---|---|
| Processes claim spans from a queue in the store | Balances itself, but every claim needs an expiry, and no process knows when it may exit |
| `--part I/N`, with boundaries that the first process stores (chosen) | Fits an indexed job or a shell loop, and "all exited with 0" means complete. Each part gets 8 spans across the key space, to even out sizes |
| The nodes write the files | Saves a hop, but gives every node the bucket's keys, and needs jobs that survive failovers |

Safety does not depend on the lease. Files are created only under free names, the first result of a part wins the manifest, and deletion
comes after that. The first draft deleted overlapping files while resuming, as the directory code did with damaged ones. A process that is
paused just before such a deletion could then remove a file that its successor had listed in a complete backup.

Letting the newcomer always take over would need no lease, but an overlapping scheduled job would then end the running one. With the lease,
resuming after `kill -9` waits 5 s, also in a directory, where `flock` was immediate. One mechanism for both stores was worth that.

The manifest gained a checksum, because the settings, unlike its other fields, are not repeated in the data files.

## Dividing a restore

Someone must know that all parts are done before the cluster opens.

| Option | Verdict |
|---|---|
| A last command without `--part` compares everything | Stateless, but reads 2 TB through one process |
| Marker objects beside the backup | The backup may be read-only |
| Progress rows | Every key belongs to the application |
| A 64-bit mask in the directory (chosen) | Replicated and durable with the closing itself. It limits a job to 64 processes |

A part verifies only its own files, so it cannot check that all files tile the key space. A faulty copy that put file 1 under the name of
file 2 would pass both parts, and open a cluster without the second span. Each file therefore has its own number in its header. Earlier
formats lack that, so each of their parts verifies the whole backup.

A resumed restore used to compare every block with the cluster twice before it wrote. It now does so only for files whose span has a row.

Settings are applied last: a change retention would copy each restored row into the feed, and a short history retention could expire the
snapshots of the comparison.

## Speed

1,000 MB of random 120-byte rows, 9 nodes with 20,000 ranges on one quiet 32-core virtual machine with one disk. Each figure is one run of the
commands, in MB/s, and the variants alternated. Files had up to 16 MiB. SeaweedFS ran on the same machine, and does not sync.

| Backup | MB/s | CPU of the machine, s |
|---|---|---|
| One process with 16 workers, to a directory, beside the merges of a restart | 182, 194, 197 | 49 to 58 |
| The same to S3, after those merges | 196, 196, 194 | 53 to 55 |
| One process with 48 workers (chosen) | 370, 409, 423 | 41 to 50 |
| Four processes with 16 each | 467, 488, 462 | 43 to 46 |

A worker reads one page at a time, so latency was the limit, and not the store. The cost of 48 workers is memory: a restore of 120 MB peaked at 604 to 672 MiB
instead of 251 to 264. Files were halved to 8 MiB to limit that of a backup.

| Restore | Comparison at the end (chosen) | Each block compared after its write |
|---|---|---|
| 16 workers, queue delay 25 ms | 53, 74, 68 | 95, 79, 77 |
| 16 workers, 250 ms | 66, 70, 83 | 81, 89, 84 |
| The same from S3 | 67, 67, 63 | |
| 48 workers, 250 ms | | 102, 93, 95 |
| Four processes with 16 each, 250 ms | 98, 102, 99 | 99, 100, 103 |

The wrong guess was that the queue delay held the restore back; by itself it gained little more than the noise. Comparing each block at once
(`e74abc1f`) overlaps reads with writes and saves about 12% of the CPU, but gains nothing with enough workers, and checks less: a row that changes
later in the restore goes unnoticed. It was removed. The defaults are now 48 workers and 250 ms, a combination that was timed only on 2 cores, where 120 MB
took 8.0, 8.9 and 8.4 s against 9.4, 8.6 and 9.2 s at ffcd78c.

**400 MB/s is missed by a factor of four, and no change in the command can reach it.** Every variant with enough workers stops at 100 MB/s with half of the cores
idle, while the machine writes about 10 bytes per byte of rows, or about 1,000 MB/s. So the disk is the likely limit, although its own rate was not
probed in these runs. 400 MB/s would need 4,000 MB/s of writes, and over 60 cores at the measured 160 s of CPU per 1,000 MB. A profile of a node has no single
cause: the flush 14%, scans 12%, Prepares 7%, apply 6%. What remains is to build tables outside the log and ingest them, which writes about 3 bytes per byte. It was not built.

A restore takes its files in random order, since adjacent files of large ranges load one group. That was reasoned, not measured: the ranges here are smaller than a file.
