// Package memorylog holds the Raft entries that a replica keeps in memory. A Pool and its
// logs belong to one event loop.
package memorylog
