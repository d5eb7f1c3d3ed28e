// Package runtimeconfig fits a node's process to its machine. It reads the usable cores and
// memory, dedicates cores to the event loops, and configures the garbage collector.
// Any goroutine may call it.
package runtimeconfig
