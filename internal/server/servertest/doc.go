// Package servertest runs a cluster of real servers inside a test process, on
// loopback ports that the OS chooses. A Cluster belongs to one goroutine.
package servertest
