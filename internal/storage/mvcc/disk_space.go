package mvcc

import (
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

// maxWorkingBuffers times Options.MemtableBytes covers the write buffers, the Raft log,
// and the parts of tables that merges have excised but cannot remove yet.
const maxWorkingBuffers = minRunsPerTier * 3 / 2

// freeBytesPerTableByte leaves room for a flush beside a merge.
const freeBytesPerTableByte = 8

// checkpointCopyCount covers a checkpoint, its successor, and the output of the merge that frees the first.
const checkpointCopyCount = 3

// minFittedTableBytes keeps the parity of a table below a tenth of it.
const minFittedTableBytes = 512 << 10

// Merges of rows leave minMergeFreeBytes, or the disk divided by minMergeFreeDivisor if that is less.
const (
	minMergeFreeBytes   = 4 << 20
	minMergeFreeDivisor = 128
)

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

// ReportFreeBytes takes a periodic measurement of the disk.
func (s *Store) ReportFreeBytes(freeBytes uint64) {
	s.maxFlushedBytes.Store(max(s.counters.flushedBytes.Load()+freeBytes, 1))
}

// HasSpaceForCheckpoint reports whether metadata of byteCount fits the disk beside all earlier writes. It only loads atomics.
func (s *Store) HasSpaceForCheckpoint(byteCount int) bool {
	maxBytes := s.maxFlushedBytes.Load()
	return maxBytes == 0 || s.CountBufferedBytes()+s.counters.flushedBytes.Load()+checkpointCopyCount*uint64(byteCount)+minMergeFreeBytes <= maxBytes
}

// EstimateFreeBytes returns math.MaxUint64 before ReportFreeBytes. It only loads atomics.
func (s *Store) EstimateFreeBytes() uint64 {
	maxBytes := s.maxFlushedBytes.Load()
	if maxBytes == 0 {
		return math.MaxUint64
	}
	return maxBytes - min(s.counters.flushedBytes.Load(), maxBytes)
}

// HasUnflushedClears reports whether a flush would let merges free the rows that ClearSpans has removed.
func (s *Store) HasUnflushedClears() bool {
	return !s.hasLostRows && s.buffers.Load().Active.HasClearedSpans()
}

// CountTableBytes returns the size of the tables, without the parts that merges have excised.
func (s *Store) CountTableBytes() uint64 { return s.getLayout().byteCount }

// readFreeBytes returns math.MaxUint64 if the file system does not report them.
func (s *Store) readFreeBytes() uint64 {
	if usage, err := s.ReadDiskUsage(); err == nil {
		return usage.AvailBytes
	}
	return math.MaxUint64
}

// limitTableBytes returns the size at which a table of a merge ends.
func (s *Store) limitTableBytes() int {
	return int(min(uint64(s.tableBytes), max(s.readFreeBytes()/freeBytesPerTableByte, tablefs.PieceBytes)))
}

// lacksSpaceForRowMerges keeps the last free bytes for the log, the checkpoints and the next flush. A merge
// frees a table only once it has passed all of its keys.
func (s *Store) lacksSpaceForRowMerges() bool {
	usage, err := s.ReadDiskUsage()
	return err == nil && usage.AvailBytes < min(minMergeFreeBytes, usage.TotalBytes/minMergeFreeDivisor)+s.CountBufferedBytes()
}

// lacksSpaceForOutput reports that byteCount more of a merge's output could take the space of the next flush.
// One checkpoint with many locks can exceed limitTableBytes.
func (s *Store) lacksSpaceForOutput(byteCount int) bool {
	return s.readFreeBytes() < uint64(byteCount+tablefs.PieceBytes)+s.CountBufferedBytes()
}

// lacksSpaceForImport reports that byteCount more of an Import's tables would leave less than about half of the node's
// reserve. They can fill that faster than the node's periodic check of the disk notices.
func (s *Store) lacksSpaceForImport(byteCount int) bool {
	usage, err := s.ReadDiskUsage()
	return err == nil && usage.AvailBytes < uint64(byteCount)+s.CountBufferedBytes()+min(s.GetWorkingSpaceBytes()/2, usage.TotalBytes/8)
}

// fitTablesToDisk keeps the tables that a merge has partly passed, one of each sorted run, within an eighth of the disk.
func (s *Store) fitTablesToDisk() {
	if usage, err := s.ReadDiskUsage(); err == nil {
		s.tableBytes = int(min(uint64(s.tableBytes), max(usage.TotalBytes/8/maxRunsPerTier, minFittedTableBytes)))
	}
}

// lacksSpaceForPass reports that merges which only lower the depth of a tier could use half of a nearly full disk.
func (s *Store) lacksSpaceForPass(l *tableLayout, index int) bool {
	measured := l.sections[index]
	return s.isSpaceUrgent.Load() && isVersionSection(index) && s.getSectionBacklog(l, index) == 0 &&
		s.readFreeBytes()/2 < min(uint64(measured.byteCount), uint64(measured.depth*s.tableBytes))
}
