// Package commit models one transaction from its first write to the expiry of
// its outcome: the coordinator, the leaseholders, the replicated state of their
// groups, and concurrent recoveries. spec/README.md lists the abstractions.
//
// A model is immutable, so any goroutine may search it.
package commit
