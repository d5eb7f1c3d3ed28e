// Package clusterversion numbers the peer messages and stored formats, so that two consecutive
// releases can run in one cluster. It holds no state, and any goroutine may call it.
//
// A binary reads and writes every version of its Range. It writes only the cluster's active
// version, so a node can return to the previous binary until an operator finalizes the upgrade.
// gates.go names each difference between the versions.
package clusterversion
