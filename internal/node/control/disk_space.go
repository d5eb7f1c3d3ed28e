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
)

// DiskMonitor turns the free space of the disk and the backlog of the store into
// the node's wire.StoragePressure.
type DiskMonitor struct {
	loop               *Loop
	readDiskUsage      func() (vfs.DiskUsage, error)
	freeBytes          atomic.Uint64
	isChecking, isFull bool
	nextCheckAt        time.Duration
}

// NewDiskMonitor takes a function that may block. With nil, the disk is never full.
func NewDiskMonitor(loop *Loop, readDiskUsage func() (vfs.DiskUsage, error)) *DiskMonitor {
	return &DiskMonitor{loop: loop, readDiskUsage: readDiskUsage}
}

// GetFreeBytes returns the latest measurement. Any goroutine may call it.
func (m *DiskMonitor) GetFreeBytes() uint64 { return m.freeBytes.Load() }

// UpdateStoragePressure reports the pressure to the liveness tracker, and measures the disk if that is due.
func (m *DiskMonitor) UpdateStoragePressure() {
	pressure := wire.PressureNone
	if m.isFull {
		pressure = wire.PressureDiskFull
	} else if m.loop.Store.HasBacklog() {
		pressure = wire.PressureBacklog
	}
	m.loop.Liveness.SetStoragePressure(pressure)
	if m.readDiskUsage == nil || m.isChecking || m.loop.Now < m.nextCheckAt {
		return
	}
	m.isChecking = true
	var usage vfs.DiskUsage
	m.loop.RunDiskTask(func() (err error) {
		usage, err = m.readDiskUsage()
		return err
	}, func() {
		m.isChecking, m.nextCheckAt = false, m.loop.Now+diskCheckInterval
		m.observeDiskUsage(usage)
	})
}

// computeReservedBytes returns the free space below which a disk counts as full.
func computeReservedBytes(storeWorkingSpaceBytes, totalBytes uint64) uint64 {
	return min(storeWorkingSpaceBytes+logWorkingSpaceBytes, totalBytes/4)
}

// observeDiskUsage accepts writes again only at a quarter above the reserve, so that
// the state does not change with every flush.
func (m *DiskMonitor) observeDiskUsage(usage vfs.DiskUsage) {
	store := m.loop.Store
	reservedBytes := computeReservedBytes(store.GetWorkingSpaceBytes(), usage.TotalBytes)
	if m.isFull {
		reservedBytes += reservedBytes / 4
	}
	m.freeBytes.Store(usage.AvailBytes)
	isFull := usage.AvailBytes < reservedBytes
	if isFull && !m.isFull {
		m.loop.Logger.Error("the disk is nearly full; refusing puts and adds", "free_bytes", usage.AvailBytes, "reserved_bytes", reservedBytes)
	} else if !isFull && m.isFull {
		m.loop.Logger.Info("the disk has free space again; accepting all writes", "free_bytes", usage.AvailBytes)
	}
	m.isFull = isFull
	store.SetSpaceUrgent(isFull)
}
