package control

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
)

const (
	diskCheckInterval = 200 * time.Millisecond
	// logWorkingSpaceBytes covers the segments that the log writes in full ahead of
	// their use, whose size does not depend on the store's write buffer.
	logWorkingSpaceBytes = 2 * raftlog.DefaultSegmentBytes
	// maxCopyCount is how often the store may write an unflushed byte: as a lock in a checkpoint, and as a row.
	maxCopyCount = 2
	// minCheckpointBytes keeps a node whose disk stays full from writing one checkpoint after another.
	minCheckpointBytes = 256 << 10
)

// DiskMonitor turns the free space of the disk and the backlog of the store into
// the node's wire.StoragePressure.
type DiskMonitor struct {
	loop                        *Loop
	readDiskUsage               func() (vfs.DiskUsage, error)
	freeBytes                   atomic.Uint64
	isChecking, isCheckpointing bool
	nextCheckAt                 time.Duration
	// spacePressure is the result of the latest check.
	spacePressure wire.StoragePressure
}

// diskSpace is one check of a DiskMonitor.
type diskSpace struct {
	freeBytes, reservedBytes uint64
	// unflushedBytes are accepted, but not yet in the store's tables.
	unflushedBytes uint64
}

// NewDiskMonitor takes a function that may block. With nil, the disk is never full.
func NewDiskMonitor(loop *Loop, readDiskUsage func() (vfs.DiskUsage, error)) *DiskMonitor {
	return &DiskMonitor{loop: loop, readDiskUsage: readDiskUsage}
}

// GetFreeBytes returns the latest measurement. Any goroutine may call it.
func (m *DiskMonitor) GetFreeBytes() uint64 { return m.freeBytes.Load() }

// UpdateStoragePressure reports the pressure to the liveness tracker, and measures the disk if that is due.
func (m *DiskMonitor) UpdateStoragePressure(checkpointer *Checkpointer) {
	m.publishPressure()
	if m.readDiskUsage == nil || m.isChecking || m.loop.Now < m.nextCheckAt {
		return
	}
	m.isChecking = true
	var usage vfs.DiskUsage
	m.loop.RunDiskTask(func() (err error) {
		usage, err = m.readDiskUsage()
		return err
	}, func() {
		m.isChecking = false
		m.observeDiskSpace(checkpointer, diskSpace{
			freeBytes:      usage.AvailBytes,
			reservedBytes:  computeReservedBytes(m.loop.Store.GetWorkingSpaceBytes(), usage.TotalBytes),
			unflushedBytes: max(checkpointer.CountUnflushedLogBytes(), m.loop.Store.CountBufferedBytes()),
		})
	})
}

func (m *DiskMonitor) publishPressure() {
	pressure := m.spacePressure
	if m.loop.Store.HasBacklog() {
		pressure |= wire.PressureBacklog
	}
	m.loop.Liveness.SetStoragePressure(pressure)
}

// computeReservedBytes returns the free space below which a disk counts as full.
func computeReservedBytes(storeWorkingSpaceBytes, totalBytes uint64) uint64 {
	return min(storeWorkingSpaceBytes+logWorkingSpaceBytes, totalBytes/4)
}

// computePressure reports a backlog to keep half of the reserve free for merges. That postpones only
// large writes, so the disk is also full once a flush would leave just an eighth. A full disk
// has space again only at a quarter above the reserve, so that the state does not change with every flush.
func (s diskSpace) computePressure(wasFull bool) (pressure wire.StoragePressure) {
	minFreeBytes := max(s.reservedBytes, s.reservedBytes/8+s.unflushedBytes)
	if wasFull {
		minFreeBytes += s.reservedBytes / 4
	}
	if s.freeBytes < minFreeBytes {
		pressure |= wire.PressureDiskFull
	}
	if s.freeBytes <= s.reservedBytes/2+maxCopyCount*s.unflushedBytes {
		pressure |= wire.PressureBacklog
	}
	// The unflushed puts that have just filled the disk must not make it refuse deletes.
	if s.freeBytes < min(s.reservedBytes/2, s.reservedBytes/4+s.unflushedBytes) {
		return wire.PressureDiskCritical
	}
	return pressure
}

func (m *DiskMonitor) observeDiskSpace(checkpointer *Checkpointer, space diskSpace) {
	wasFull := m.spacePressure.IsDiskFull()
	m.spacePressure = space.computePressure(wasFull)
	m.freeBytes.Store(space.freeBytes)
	m.publishPressure()
	m.loop.Store.SetSpaceUrgent(m.spacePressure != wire.PressureNone)
	if isFull := m.spacePressure.IsDiskFull(); isFull && !wasFull {
		m.loop.Logger.Error("the disk is nearly full; puts and adds need both other replicas",
			"free_bytes", space.freeBytes, "reserved_bytes", space.reservedBytes, "unflushed_bytes", space.unflushedBytes)
	} else if !isFull && wasFull {
		m.loop.Logger.Info("the disk has free space again; accepting all writes", "free_bytes", space.freeBytes)
	}
	// While much of the reserve is unflushed, each tick of the loop checks the disk.
	if space.unflushedBytes < max(space.reservedBytes/16, minCheckpointBytes) {
		m.nextCheckAt = m.loop.Now + diskCheckInterval
	} else if m.spacePressure.ShouldSuspendAppends() && !m.isCheckpointing {
		m.isCheckpointing = true
		checkpointer.RequestCheckpoint(0, func() { m.isCheckpointing = false })
	}
}
