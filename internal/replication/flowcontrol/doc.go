// Package flowcontrol sizes the messages of snapshots and catch-up. Those share their connection
// and both event loops with commits. Each stream therefore has one message in flight, and sizes
// it by the delay that it causes.
//
// It does no I/O. Each value belongs to one event loop.
package flowcontrol
