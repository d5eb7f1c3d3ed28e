// Package lease models the leases of one group on three nodes: promises and
// their epochs, timestamp ceilings, elections, transfers and restarts. A second
// model, in fresh_read.go, has a read that is confirmed without any clock.
// spec/README.md lists the abstractions.
//
// A model is immutable, so any goroutine may search it.
package lease
