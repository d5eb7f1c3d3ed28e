package mvcc

import "github.com/cockroachdb/pebble/v2/vfs"

// maxWorkingBuffers times Options.MemtableBytes covers the write buffers, the Raft log,
// and the parts of tables that merges have excised but cannot remove yet.
const maxWorkingBuffers = minRunsPerTier * 3 / 2

// GetWorkingSpaceBytes returns the free disk space that the store needs to finish
// its writes and to reclaim garbage. No merge writes more than it reads.
func (s *Store) GetWorkingSpaceBytes() uint64 {
	return min(2*stallFactor*s.options.MemtableBytes+s.getLayout().byteCount, maxWorkingBuffers*s.options.MemtableBytes)
}

// ReadDiskUsage describes the file system of the store.
func (s *Store) ReadDiskUsage() (vfs.DiskUsage, error) {
	return s.options.FS.GetDiskUsage(s.options.Directory)
}

// CountBufferedBytes returns the size of the rows that no flush has finished writing.
func (s *Store) CountBufferedBytes() uint64 {
	buffers := s.buffers.Load()
	if buffers.Sealed == nil {
		return buffers.Active.GetUsedBytes()
	}
	return buffers.Active.GetUsedBytes() + buffers.Sealed.GetUsedBytes()
}
