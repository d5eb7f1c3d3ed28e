// Package invariants holds the checks that are too slow for production. The build tag
// "invariants" turns them on. Any goroutine may call the package.
package invariants
