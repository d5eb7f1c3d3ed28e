// Package congestion decides how much of their normal rate the store's merges and removals
// may use, from the durations of the log's syncs on the same disk.
//
// A disk whose throughput is limited, by its provider or by its own housekeeping, delays every
// commit once the node writes more than that. Merges are the only large writer that can wait. So the
// Controller halves their share whenever syncs take far longer than usual, and restores it slowly.
//
// The postponed work is bounded, and is made up once the disk is fast again.
// journal/performance/long-run-tail.md has the measurements.
//
// Copies of replicas have no normal rate. Their limit follows the same signal (copy_limit.go), and nothing is made up.
//
// Any goroutine may call ObserveSync and ReserveCopyBytes. One goroutine at a time may call UpdateShare. The package reads no clock.
package congestion
