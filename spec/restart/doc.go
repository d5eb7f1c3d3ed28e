// Package restart models three voters that stop and start in any order while one
// disk is damaged, rolled back or emptied, and the rules by which a restarted
// replica counts again. spec/README.md lists the abstractions.
//
// A model is immutable, so any goroutine may search it.
package restart
