// Package hugepage allocates large tables that event loops access at random. They
// are resident from the start, backed by transparent huge pages where the system
// permits, and outside Go's heap, so they do not raise its collection threshold.
//
// An allocation blocks for up to tens of milliseconds per huge page, so any goroutine
// other than an event loop may call the package.
package hugepage
