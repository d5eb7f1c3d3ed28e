// Package adminclient calls the operator API of many nodes at once, for the
// launcher and the benchmark. A Pool is safe for concurrent use.
package adminclient
