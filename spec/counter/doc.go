// Package counter models concurrent adds to one key: their acceptance under
// bounds, their resolution in any order, and the sums that are stored and read.
// spec/README.md lists the abstractions.
//
// A model is immutable, so any goroutine may search it.
package counter
