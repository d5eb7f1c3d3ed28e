package raftlog

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestOnlyAnAncestorMayLackDirectorySyncs(t *testing.T) {
	for _, test := range []struct {
		path              string
		syncErr, expected error
	}{
		{"/mount", syscall.EINVAL, nil},
		{"/mount", syscall.EROFS, nil},
		{"/mount", syscall.ENOTSUP, nil},
		{"/mount", syscall.EACCES, nil},
		{"/mount", syscall.EIO, syscall.EIO},
		{"/mount/data/log", syscall.EINVAL, syscall.EINVAL},
	} {
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync && operation.Path == test.path {
				return test.syncErr
			}
			return nil
		}))
		requireError(t, directory{fs: fs, path: "/mount/data/log"}.create(), test.expected)
	}
}
