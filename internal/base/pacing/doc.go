// Package pacing owns every delay that the commit path accepts for the sake of batching,
// and the timeouts that must exceed those delays.
//
// A request that a client waits for is delayed until the end of its coordinator's batch
// interval, and then by a fraction of one, so that the batches of all coordinators share an
// entry. With a very long interval, its result also waits for a batch in the other direction.
// The other delays apply only to messages and commands for which no request is known to wait.
// A Controller derives the interval from measured queueing, so a cluster with spare cores has none.
//
// Each value of this package's types belongs to one goroutine at a time.
package pacing
