// Package metrics owns a node's event counters and commit stage histograms. A
// Set is safe for concurrent use and does no I/O.
package metrics
