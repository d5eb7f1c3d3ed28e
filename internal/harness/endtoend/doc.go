// Package endtoend holds the tests that run parakv as real processes. The test
// binary doubles as the parakv executable, so the nodes are built with the same
// flags as the tests, -race included.
package endtoend
