// Package admission decides when the requests of one event loop start. It does no I/O, and
// each value belongs to one goroutine.
//
//   - delay.go measures standing queueing, which every node reports in its frames.
//   - window.go sizes the number of started requests by those reports.
//   - sync_wait.go keeps it open for the requests that only wait for slow disks.
//   - controller.go queues the other requests, before they take any lock.
//   - overload.go tells lasting overload, which shortens that queue, from a stall, which does not.
//
// Commit latency is no input, because it also rises with distance, lock waits and failovers,
// in which starting less helps nobody. journal/transactions/overload-and-deadlines.md has the measurements.
package admission
