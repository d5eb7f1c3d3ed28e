// Package bufferpool recycles the byte slices that hold log entries and locks, so
// that a commit allocates none. A Pool belongs to one goroutine. Large buffers are shared by the process,
// and a WeakPool by its goroutines.
package bufferpool
