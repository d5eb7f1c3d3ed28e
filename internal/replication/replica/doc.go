// Package replica runs the Raft groups of one event loop: replication through
// the shared log, elections, leases, checkpoints, snapshots and membership.
//
// No group has a timer. A replica is ticked only while it has something to do,
// and a change in node liveness reactivates it. A Host belongs to one event loop.
package replica
