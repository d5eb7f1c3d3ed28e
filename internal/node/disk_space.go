package node

import (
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

// diskMonitor turns the free space of the disk and the backlog of the store into
// the node's wire.StoragePressure.
type diskMonitor struct {
	isChecking, isFull bool
	nextCheckAt        time.Duration
}

func (c *control) updateStoragePressure() {
	pressure := wire.PressureNone
	if c.diskMonitor.isFull {
		pressure = wire.PressureDiskFull
	} else if c.node.config.Store.HasBacklog() {
		pressure = wire.PressureBacklog
	}
	c.node.liveness.SetStoragePressure(pressure)
	if c.node.config.ReadDiskUsage == nil || c.diskMonitor.isChecking || c.context.Now < c.diskMonitor.nextCheckAt {
		return
	}
	c.diskMonitor.isChecking = true
	var usage vfs.DiskUsage
	c.runDiskTask(func() (err error) {
		usage, err = c.node.config.ReadDiskUsage()
		return err
	}, func() {
		c.diskMonitor.isChecking, c.diskMonitor.nextCheckAt = false, c.context.Now+diskCheckInterval
		c.observeDiskUsage(usage)
	})
}

// computeReservedBytes returns the free space below which a disk counts as full.
func computeReservedBytes(storeWorkingSpaceBytes, totalBytes uint64) uint64 {
	return min(storeWorkingSpaceBytes+logWorkingSpaceBytes, totalBytes/4)
}

// observeDiskUsage accepts writes again only at a quarter above the reserve, so that
// the state does not change with every flush.
func (c *control) observeDiskUsage(usage vfs.DiskUsage) {
	store := c.node.config.Store
	reservedBytes := computeReservedBytes(store.GetWorkingSpaceBytes(), usage.TotalBytes)
	if c.diskMonitor.isFull {
		reservedBytes += reservedBytes / 4
	}
	c.node.freeDiskBytes.Store(usage.AvailBytes)
	isFull := usage.AvailBytes < reservedBytes
	if isFull && !c.diskMonitor.isFull {
		c.context.Logger.Error("the disk is nearly full; refusing puts and adds", "free_bytes", usage.AvailBytes, "reserved_bytes", reservedBytes)
	} else if !isFull && c.diskMonitor.isFull {
		c.context.Logger.Info("the disk has free space again; accepting all writes", "free_bytes", usage.AvailBytes)
	}
	c.diskMonitor.isFull = isFull
	store.SetSpaceUrgent(isFull)
}
