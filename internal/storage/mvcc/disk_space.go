package mvcc

import "github.com/cockroachdb/pebble/v2/vfs"

// maxWorkingBuffers times Options.MemtableBytes covers the write buffers, the Raft
// log and the output of a compaction of level 0.
const maxWorkingBuffers = levelZeroDepth * 3 / 2

// GetWorkingSpaceBytes returns the free disk space that the store needs to finish
// its writes and to reclaim garbage. No compaction writes more than it reads.
func (s *Store) GetWorkingSpaceBytes() uint64 {
	return min(2*stallFactor*s.options.MemtableBytes+uint64(s.tableBytes.Load()), maxWorkingBuffers*s.options.MemtableBytes)
}

// ReadDiskUsage describes the file system of the store.
func (s *Store) ReadDiskUsage() (vfs.DiskUsage, error) {
	return s.options.FS.GetDiskUsage(s.options.Directory)
}

// getCompactionConcurrency leaves all of a nearly full disk's reserve to one compaction.
func (s *Store) getCompactionConcurrency() (usual, highest int) {
	if s.reclaimer.isUrgent.Load() {
		return 1, 1
	}
	return 1, 3
}
