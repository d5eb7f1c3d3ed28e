// Package pointread reads single keys from the tables of a store with few reads of the disk.
//
// Pebble loads the whole Bloom filter of a table to test one key, and reads every table that has the
// key. A Table instead keeps its filter in pages (filter.go), which a Cache evicts one at a
// time (cache.go), and knows the timestamps of its versions, so that the caller can skip it.
// Index and data blocks go through Pebble's reader and its block cache.
//
// All keys are stored keys. Any goroutine may use a Cache, and a Table on which it holds a pin.
package pointread
