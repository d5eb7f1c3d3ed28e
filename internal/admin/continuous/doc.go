// Package continuous keeps a backup up to date from the change feed, and restores it to any
// timestamp of its interval, or into a standby that follows it.
//
// A location has a manifest (manifest.go), snapshots that are ordinary backups, and consecutively
// numbered segments (segment.go), each with the transactions of one interval. Archive (archiver.go)
// keeps these rules, also if two processes run or one is paused:
//
//	A1. Each run of Archive adds itself to the manifest, and then writes segments only to its own substore.
//	A2. The manifest changes by compare-and-set, and only by its last run.
//	A3. The recovery point advances only over stored segments that leave no gap.
//	A4. A substore is in the manifest before it has an object, and objects leave the manifest before their deletion.
//	A5. A segment has only expiry rules that the readings before and after it show to have held (configuration_watcher.go).
//	A6. A clock step is stored before any segment with rules passes it, and before any pruning does.
//	A7. Pruning verifies the snapshot that becomes the first (pruning.go).
//	A8. A run writes segments only beside a reserve of space. One that fails deletes it, and the next prunes first (reserve.go).
//
// Restore (restore.go) loads a snapshot, and then replays the segments in rounds (replay.go). Its progress
// is one row in the closed cluster (progress.go), so the location may be read-only:
//
//	R1. A round has the changes above the row's position, through its target. It writes only the last state of each key,
//	    so its transactions commute and can be repeated, by any number of processes.
//	R2. The target is stored once the round's segments are read and the cluster time is above it, before any of its writes.
//	R3. Each transaction of a round requires the row to be unchanged, so a paused process reverts nothing.
//	R4. The row is created with the snapshot's restore ID, which the cluster then stops accepting. Its deletion is therefore
//	    final. That happens only when the position has reached the limit, and the cluster opens afterwards.
//	R5. The row names the command that set the limit. A later command keeps, replaces or refuses it (limit.go), and checks the
//	    result against what it was asked for.
//
// The exported functions may be called from any goroutine.
package continuous
