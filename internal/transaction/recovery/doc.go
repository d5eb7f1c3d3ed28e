// Package recovery finishes transactions without their coordinator. It runs at
// the leaseholder of the transaction's record, once per transaction however many
// requests ask for it, and is safe even while the coordinator is alive.
//
// A Manager belongs to one event loop.
package recovery
