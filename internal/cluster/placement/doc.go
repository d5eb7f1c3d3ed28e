// Package placement decides changes to the directory: it admits, drains and
// decommissions nodes, replaces lost replicas, splits and merges ranges, and evens out leases,
// bytes and load. It does no I/O and reads no clock. A Planner belongs to one goroutine at a time.
package placement
