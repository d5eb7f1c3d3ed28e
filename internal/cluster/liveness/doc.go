// Package liveness owns the heartbeats between pairs of nodes and what follows
// from them: the promises and timestamp ceilings behind leases, suspicion of
// silent nodes, the pull of cluster time toward wall time, and the detection of
// a rolled-back disk, with the contacts that decide who may vouch for a restart.
//
// It also decides from the nodes' lag reports whether this node is slow.
//
// IsSlow and the methods in tracker.go, and those that say so, are
// safe for any goroutine. All others belong to the node's control loop.
package liveness
