//go:build !linux

package pagecache

import "github.com/cockroachdb/pebble/v2/vfs"

// EvictFile does nothing, because only Linux offers the operation.
func EvictFile(vfs.File) error { return nil }
