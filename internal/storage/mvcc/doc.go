// Package mvcc owns a node's Pebble store: the versions of keys, the outcomes
// of transactions, and opaque metadata.
//
// Package rowcodec encodes the keys and values, and package tablefs accesses the files.
//
// Pebble's memtable is not used. A commit (commit.go) appends to a write buffer
// (package writebuffer), which a flush (flush.go) turns into tables that Pebble
// ingests. A point read (lookup.go) consults the buffers, the key filter, the
// version cache and only then single tables (table_lookup.go). A scan merges the buffers with Pebble
// (view.go).
//
// Pebble's compactions are not used either. Versions pass through two to five tiers (tier.go).
// Merges (merge_step.go) rewrite one table's keys at a time, at rates that follow the
// debt (merge_policy.go), and drop what no read above the horizons needs
// (garbage_filter.go). Several can run at once (merge_round.go), and those into the lower
// tier of a large store stay within one span (partition.go). Readers pin the tables of one moment (table_set.go).
//
// The key filter (key_filter.go) is built from a log of hashes (key_log.go), and saved now and then
// (saved_key_filter.go). A Preload (preload.go) takes the reads of a request off the event loop.
//
// An Exporter (export.go) sends the rows of a replica to an Import (import.go), large spans as stored blocks.
// Those become tables of the lower tier without a flush (ingestion.go).
//
// The store has no write-ahead log. A committed batch is visible at once and
// durable after the next Flush. A crash keeps a prefix of the committed batches,
// each one whole, and the caller replays the rest from the Raft log.
//
// The methods of Store may be called from any goroutine, except Close, which
// follows all other calls and the closing of every Session, Exporter and Import. A
// Session belongs to one event loop. The other two may move between goroutines
// but are used by one at a time.
//
// The first I/O error or unrepaired corruption, in the foreground or the background, is
// permanent: the store stops writing to disk, Session methods panic with a
// *StorageError, and the methods of Store and Exporter return it.
//
// Each table has a parity file (package parity), from which reads, the scrub (scrub.go) and
// RepairTables correct damaged sectors. After worse damage, MarkRowsLost keeps
// the metadata usable.
package mvcc
