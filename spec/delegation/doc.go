// Package delegation models the direct acknowledgement of one Prepare by a
// follower: Raft logs and their syncs, elections, crashes, delayed direct acknowledgements
// and one membership change. spec/README.md lists the abstractions.
//
// A model is immutable, so any goroutine may search it.
package delegation
