//go:build !linux

package raftlog

import "github.com/cockroachdb/pebble/v2/vfs"

// evictFromPageCache does nothing, because only Linux offers the operation.
func evictFromPageCache(vfs.File) error { return nil }
