# A sharded scan in a transaction needed an attempt per shard

**Found by** a model that read the client, as a lead.

**Symptom.** Beside up to 1,000 appends per second, a transaction that read the 50 latest rows of 32 shards took 26 and 29 attempts. With 256 shards it timed out after 10 s.

**Cause.** A retry locked only the shards in which it had had a conflict.

**Fix.** At first, a conflict in any shard counted for all. [A general rule](../transactions/adds-starve-transaction-with-many-reads.md) replaced that.
With 256 shards, the same transaction took 4 attempts and under 0.9 s, twice.

**Test.** `TestRetryOfAShardedScanLocksEveryShard` failed before.

**Cost.** Writers of all shards wait for the last attempt, which still reads one shard after another.
