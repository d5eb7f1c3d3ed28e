package control

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/replication/replica"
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
	// maxMarginBytes covers the deletes that arrive until the leaseholders know of a critical disk.
	maxMarginBytes = 64 << 20
	// lockSpaceFactor times the locks of all groups must fit the disk: in the log, in three checkpoints and as rows,
	// and again for those that follow before the next report.
	lockSpaceFactor = 8
	// minGroupLockBytes admits a delete of the longest key, with its record.
	minGroupLockBytes = 32 << 10
)

// DiskMonitor turns the free space of the disk and the backlog of the store into
// the node's wire.StoragePressure.
type DiskMonitor struct {
	loop                        *Loop
	registry                    *replica.Registry
	readDiskUsage               func() (vfs.DiskUsage, error)
	freeBytes                   atomic.Uint64
	isChecking, isCheckpointing bool
	nextCheckAt                 time.Duration
	// maxUnflushedBytes start a check before nextCheckAt.
	maxUnflushedBytes uint64
	// spacePressure and maxGroupLockBytes are the results of the latest check.
	maxGroupLockBytes uint32
	spacePressure     wire.StoragePressure
	baseline          storedBaseline
}

// diskSpace is one check of a DiskMonitor.
type diskSpace struct {
	freeBytes, reservedBytes uint64
	// unflushedBytes are accepted, but not yet in the store's tables.
	unflushedBytes uint64
	// growthBytes are stored beyond the storedBaseline. They are deletions and outcomes, which expire.
	growthBytes uint64
}

// storedBaseline is the least that the node has stored since it last had half of its reserve. It takes no put meanwhile.
type storedBaseline uint64

func (b *storedBaseline) measureGrowth(space diskSpace, tableBytes uint64) uint64 {
	stored := storedBaseline(tableBytes + space.unflushedBytes)
	if space.freeBytes >= space.reservedBytes/2 || stored < *b {
		*b = stored
	}
	return uint64(stored - *b)
}

// NewDiskMonitor takes a function that may block. With nil, the disk is never full.
func NewDiskMonitor(loop *Loop, registry *replica.Registry, readDiskUsage func() (vfs.DiskUsage, error)) *DiskMonitor {
	return &DiskMonitor{loop: loop, registry: registry, readDiskUsage: readDiskUsage, baseline: math.MaxUint64}
}

// GetFreeBytes returns the latest measurement. Any goroutine may call it.
func (m *DiskMonitor) GetFreeBytes() uint64 { return m.freeBytes.Load() }

// UpdateStoragePressure reports the pressure to the liveness tracker, and measures the disk if that is due.
func (m *DiskMonitor) UpdateStoragePressure(checkpointer *Checkpointer) {
	m.publishPressure()
	if m.readDiskUsage == nil || m.isChecking || !m.isCheckDue(m.loop.Now, m.countUnflushedBytes(checkpointer)) {
		return
	}
	m.isChecking = true
	var usage vfs.DiskUsage
	isFull := m.spacePressure.IsDiskFull()
	m.loop.RunDiskTask(func() (err error) {
		if isFull {
			if err := checkpointer.releaseLogSpares(); err != nil {
				return err
			}
		}
		usage, err = m.readDiskUsage()
		return err
	}, func() {
		m.isChecking = false
		m.observeDiskSpace(checkpointer, diskSpace{
			freeBytes:      usage.AvailBytes,
			reservedBytes:  computeReservedBytes(m.loop.Store.GetWorkingSpaceBytes(), usage.TotalBytes),
			unflushedBytes: m.countUnflushedBytes(checkpointer),
		})
	})
}

// countUnflushedBytes includes the rows of copies, which bypass the log.
func (m *DiskMonitor) countUnflushedBytes(checkpointer *Checkpointer) uint64 {
	return max(checkpointer.CountUnflushedLogBytes(), m.loop.Store.CountBufferedBytes())
}

func (m *DiskMonitor) isCheckDue(now time.Duration, unflushedBytes uint64) bool {
	return now >= m.nextCheckAt || unflushedBytes >= m.maxUnflushedBytes
}

func (m *DiskMonitor) publishPressure() {
	pressure := m.spacePressure
	if m.loop.Store.HasBacklog() {
		pressure |= wire.PressureBacklog
	}
	m.loop.Liveness.SetStoragePressure(pressure, m.maxGroupLockBytes)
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
	// Deletes may use half of the space above the margin and other commits a quarter, whatever has filled the rest of the disk.
	switch marginBytes := s.getMarginBytes(); {
	case s.freeBytes+s.growthBytes < marginBytes:
		return wire.PressureDiskDepleted
	case s.freeBytes < marginBytes+s.growthBytes:
		return wire.PressureDiskCritical
	case s.freeBytes < marginBytes+3*s.growthBytes:
		return wire.PressureDiskScarce
	default:
		return pressure
	}
}

func (s diskSpace) getMarginBytes() uint64 { return min(s.reservedBytes/16, maxMarginBytes) }

func (s diskSpace) computeMaxGroupLockBytes(groupCount int) uint32 {
	usableBytes := s.freeBytes - min(s.freeBytes, s.getMarginBytes()+max(s.growthBytes, s.unflushedBytes))
	return uint32(min(max(usableBytes/lockSpaceFactor/uint64(max(groupCount, 1)), minGroupLockBytes), math.MaxInt32))
}

func (m *DiskMonitor) observeDiskSpace(checkpointer *Checkpointer, space diskSpace) {
	space.growthBytes = m.baseline.measureGrowth(space, m.loop.Store.CountTableBytes())
	wasFull := m.spacePressure.IsDiskFull()
	m.spacePressure, m.maxGroupLockBytes = space.computePressure(wasFull), space.computeMaxGroupLockBytes(m.registry.CountReplicas())
	m.freeBytes.Store(space.freeBytes)
	m.publishPressure()
	m.loop.Store.ReportFreeBytes(space.freeBytes)
	m.loop.Store.SetSpaceUrgent(m.spacePressure != wire.PressureNone)
	if isFull := m.spacePressure.IsDiskFull(); isFull && !wasFull {
		m.loop.Logger.Error("the disk is nearly full; puts and adds need both other replicas",
			"free_bytes", space.freeBytes, "reserved_bytes", space.reservedBytes, "unflushed_bytes", space.unflushedBytes)
	} else if !isFull && wasFull {
		m.loop.Logger.Info("the disk has free space again; accepting all writes", "free_bytes", space.freeBytes)
	}
	// While much of the reserve or of the free space is unflushed, each tick of the loop checks the disk.
	m.maxUnflushedBytes = max(min(space.reservedBytes, space.freeBytes)/16, minCheckpointBytes)
	needsFlush := m.spacePressure.IsDiskFull() && m.loop.Store.HasUnflushedClears()
	if space.unflushedBytes < m.maxUnflushedBytes {
		m.nextCheckAt = m.loop.Now + diskCheckInterval
	} else if m.spacePressure.ShouldSuspendAppends() {
		needsFlush = true
	}
	if needsFlush {
		m.requestCheckpoint(checkpointer)
	} else if m.spacePressure.IsDiskFull() {
		m.loop.PostToHosts(func(host *replica.Host) {
			if host.HasReleasedStoredLocks() {
				m.loop.Post(func() { m.requestCheckpoint(checkpointer) })
			}
		})
	}
}

func (m *DiskMonitor) requestCheckpoint(checkpointer *Checkpointer) {
	if !m.isCheckpointing {
		m.isCheckpointing = true
		checkpointer.RequestCheckpoint(0, func() { m.isCheckpointing = false })
	}
}
