# A full location could not be pruned

**Found by** a model that wrote none of the code, as a lead.

**Symptom.** On a file system without a free block, a continuous backup failed at each start with `no space left on device`, also with a
`--retention` that made most of its files expire.

**Cause.** The command writes its lease and a manifest before it may delete anything. With little space, a segment could also end the run while
the pruning still verified a snapshot.

**Fix.** A location has a reserve of 1 MiB. A run that fails deletes it. A run that finds none prunes first, and writes it again before any segment.
Rejected: deleting before the manifest changes needs no space, but a crash or a paused writer would leave a manifest that names missing files.

**Test.** `TestShorterRetentionPrunesAFullLocation` fails without the deletion of the reserve, and without the early pruning. On a full tmpfs of
12 MiB, v0.1.2 failed at both of two starts. With the fix, the first failed and the second pruned and continued. With 384 KiB free, v0.1.2 recovered too.

**Cost.** 1 MiB per location, and one listing per start. After a failure, the feed waits for a pruning that is due. A location that was already full
before the upgrade has no reserve.
