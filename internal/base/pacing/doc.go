// Package pacing owns every delay that the commit path accepts for the sake of batching,
// and the timeouts that must exceed those delays.
//
// A request that a client waits for is delayed once, by its coordinator's Pacer. The other
// delays apply only to messages and commands for which no request is known to wait.
//
// A Pacer belongs to one event loop.
package pacing
