# Commit protocol

## Sources

Read before designing: the start of CockroachDB's parallel commits RFC and its discussion of write pipelining, and
TiKV's async commit design notes (sig-transaction), all as excerpts. Facts taken from them: the STAGING record lists the
in-flight writes; recovery must prevent a missing write from landing later; taking the commit timestamp as the maximum
of the lock timestamps removes the second round that a concurrent read otherwise forces.

## Decisions, and the options not taken

**The unit of an in-flight write is the Prepare, not the key.** One Prepare per group lands in one entry, so the record
lists one key and a sequence number per Prepare. Listing every key would make a 10,000-write record as large as the
transaction.

**A key's operations are folded, and a later Prepare replaces an earlier one.** The alternative was to hold a second write
of a key until the first is acknowledged. That adds a round when a transaction writes a key twice just before it commits.

**A refusal is not proof of an abort.** The first design let the coordinator abort on a leaseholder's refusal of a write's
only delivery. That is sound only if the network never duplicates a message, which the simulation is meant to do. So
every abort after staging goes through the record. It costs one round on the failure path only. It also lets a
coordinator abort when a participant group is down, which frees the locks in the healthy groups.

**Receipts and fences are one set of IDs.** A query that meets a receipt may answer "fenced" even if the transaction
committed, because a receipt exists only once the record is final, and the compare-and-set that follows changes
nothing. An aborted transaction needs no record: "closed in the record's group, and no outcome row" means aborted.

**Failed conditions are always confirmed by a fresh read.** Trusting the leaseholder's refusal is right only for the first
condition of a transaction. One path is simpler, and rejections are 1% of the load.

**Adds.** Options: (a) store sums and rewrite the later versions when an add resolves out of order, which costs about a
hundred rewrites per add on an account with 50,000 adds/s and a 3 ms reordering window; (b) store deltas, which makes a
read cost grow with history; (c) hold committed deltas in memory until they are below every pending stamp, and then store
sums. (c) was built. Its cost is memory while an add is undecidable: 16 bytes per later add. These costs were estimated,
not measured.

**Locks, records and receipts stay out of Pebble.** They live in memory and in the log, and a checkpoint writes them as one
value per group. Storing and deleting each intent was measured beforehand at 6.8 µs against 2.9 µs per replica write.

**Snapshots are not ingested.** Rows are immutable facts, so a lagging replica's rows are a subset of the leader's. The
stream adds the missing ones through ordinary batches and then swaps the checkpoint. No excise, and a crash halfway is
harmless. Once versions are garbage collected this needs a rule for rows that the leader has dropped.
