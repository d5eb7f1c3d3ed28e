// Package parakvtest runs a parakv cluster inside a test.
//
// The cluster has three nodes with the real engine, on free loopback ports and a temporary
// directory. Each test can have its own, also in parallel. It stops when its test ends.
//
//	db := parakvtest.StartCluster(t).Connect()
//
// To test the handling of failures, lose a response with [Cluster.LoseNextCommitResponse],
// or stop nodes with [Cluster.StopNode].
package parakvtest
