// Package writebuffer holds a store's committed rows in memory until they are flushed.
//
// ApplyBatch appends a Batch to a Buffer. Point reads use FindRow. Scans read Views, and
// any tables below them, through an Iterator. A flush seals the buffer and reads its
// SortedRows. The package starts no goroutine: the caller runs the sorts and the growth
// that ApplyResult reports as due.
//
// Any goroutine may call a Pool, and a Buffer or Set on which it holds a pin. A Batch, an
// Iterator and the SortedRows of a buffer are each used by one goroutine at a time.
package writebuffer
