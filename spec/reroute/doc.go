// Package reroute models one Prepare of two keys while handovers move those keys
// between two groups: the coordinator's rerouting, delayed deliveries, recovery
// and resolution. spec/README.md lists the abstractions.
//
// A model is immutable, so any goroutine may search it.
package reroute
