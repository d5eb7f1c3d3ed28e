//go:build !linux

package localcluster

// checkOnDisk accepts every path: only Linux commonly keeps its temporary
// directory in memory.
func checkOnDisk(string) error { return nil }
