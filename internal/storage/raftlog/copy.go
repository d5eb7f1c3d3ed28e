package raftlog

import "github.com/cockroachdb/pebble/v2/vfs"

// IsCopy reports whether the closed log in path was copied since its last run.
func IsCopy(path string) (bool, error) {
	_, isCopy, err := directory{fs: vfs.Default, path: path, readFileID: ReadFileID}.readEndMarker()
	return isCopy, err
}
