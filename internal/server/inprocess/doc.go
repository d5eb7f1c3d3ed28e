// Package inprocess runs a cluster of real servers in one process, on loopback. It is
// the engine of `parakv dev`, of package parakvtest and of the tests that need servers.
//
// A Cluster belongs to one goroutine.
package inprocess
