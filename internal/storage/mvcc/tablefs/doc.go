// Package tablefs owns the access to a store's files: the file system that Pebble
// gets (FS), the latch of the first failure (Latch), the check of each read (CheckedTable),
// paced writes and removals of tables, and reads
// of whole tables without Pebble's cache.
//
// Any goroutine may call FS and Latch. A file or reader is used by one at a time.
package tablefs
