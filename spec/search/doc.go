// Package search explores every reachable state of a finite model, breadth
// first, and reports a shortest trace to a state that violates a property.
//
// A search runs on the calling goroutine. Separate searches share nothing.
package search
