// Package handover models the passing of one range from a source group to a
// target group: the two logs, the replicas that apply them to one store per
// node, restarts, and failures of the source's leader. spec/README.md lists the
// abstractions.
//
// A model is immutable, so any goroutine may search it.
package handover
