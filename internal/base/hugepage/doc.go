// Package hugepage allocates large tables that event loops access at random. They
// are resident from the start, backed by transparent huge pages while their
// faults are quick, and outside Go's heap, whose goal they would raise.
// A Heap selects huge pages for Go's heap too.
//
// An allocation blocks for up to 10 ms per MiB, so any goroutine
// other than an event loop may call the package.
package hugepage
