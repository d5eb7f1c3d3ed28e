//go:build !linux

package localcluster

// isInMemory takes every path to be on a disk: only Linux commonly keeps its temporary
// directory in memory.
func isInMemory(string) (bool, error) { return false, nil }
