// Package sstwriter writes tables that Pebble ingests, in its format with row blocks.
//
// It encodes and compresses the data blocks itself, because Pebble's writer takes several times as
// long per row (journal/storage/own-compression-paths.md). Pebble's packages encode the other blocks. A test
// compares the data blocks, the filter and the properties with those of Pebble's writer.
//
// A block of one table can be added to another as it is (stored_block.go).
//
// A Writer is used by one goroutine at a time.
package sstwriter
