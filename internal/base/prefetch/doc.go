// Package prefetch loads memory into the CPU's cache without waiting for it, so that
// the cache misses of a batch overlap. Any goroutine may call the package.
package prefetch
