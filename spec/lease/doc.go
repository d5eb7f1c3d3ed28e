// Package lease models the leases of one group on three nodes: promises and
// their epochs, timestamp ceilings, elections, transfers and restarts.
// spec/README.md lists the abstractions.
//
// A model is immutable, so any goroutine may search it.
package lease
