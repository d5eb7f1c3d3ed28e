package replica

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// minBudgetedAppendBytes exempts the appends of transfers, which cannot fill a disk between two checks.
const minBudgetedAppendBytes = 16 << 10

// DiskBudget limits the large appends of a node's replicas to the free space of its disk. Leaders learn of a full disk only
// after a check and a heartbeat, with more entries in transit, and any stalled commit ends a suspension.
// Any goroutine may use it. The zero value limits no append.
type DiskBudget struct {
	// maxAppendedBytes limits appendedBytes if hasLimit is set, and maxAwaitedBytes does for a replica that its group waits for.
	appendedBytes, maxAppendedBytes, maxAwaitedBytes atomic.Uint64
	hasLimit                                         atomic.Bool
	// blockingUntil is the monotonic time until which a refusal of such a replica counts.
	blockingUntil atomic.Int64
	// isUnchanged is cleared by a replica's first log record after its checkpoint.
	isUnchanged atomic.Bool

	mutex sync.Mutex
	// checkpointBytes has the encoded size of each replica's latest checkpoint.
	checkpointBytes map[kv.GroupID]uint64
}

// SetAppendLimit allows further large appends until their sum reaches maxBytes, or maxAwaitedBytes for a replica that its group waits for.
func (b *DiskBudget) SetAppendLimit(maxBytes, maxAwaitedBytes uint64) {
	b.maxAppendedBytes.Store(maxBytes)
	b.maxAwaitedBytes.Store(maxAwaitedBytes)
	b.appendedBytes.Store(0)
	b.hasLimit.Store(true)
}

func (b *DiskBudget) isAppendLimitReached(isAwaited bool) bool {
	limit := &b.maxAppendedBytes
	if isAwaited {
		limit = &b.maxAwaitedBytes
	}
	return b.hasLimit.Load() && b.appendedBytes.Load() >= limit.Load()
}

// IsBlockingGroup reports that a group waits for a replica without the space to catch up.
func (b *DiskBudget) IsBlockingGroup(now time.Duration) bool {
	return int64(now) < b.blockingUntil.Load()
}

func (b *DiskBudget) recordAppend(byteCount int) {
	if byteCount >= minBudgetedAppendBytes {
		b.appendedBytes.Add(uint64(byteCount))
	}
}

// MeasureAllCheckpoints returns the sum and the maximum of the sizes of the latest checkpoints.
func (b *DiskBudget) MeasureAllCheckpoints() (totalBytes, maxBytes uint64) {
	return b.measureCheckpoints(func(kv.GroupID) bool { return true })
}

func (b *DiskBudget) measureCheckpoints(isIncluded func(kv.GroupID) bool) (totalBytes, maxBytes uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for group, byteCount := range b.checkpointBytes {
		if isIncluded(group) {
			totalBytes, maxBytes = totalBytes+byteCount, max(maxBytes, byteCount)
		}
	}
	return totalBytes, maxBytes
}

func (b *DiskBudget) setCheckpointBytes(group kv.GroupID, byteCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.checkpointBytes == nil {
		b.checkpointBytes = map[kv.GroupID]uint64{}
	}
	b.checkpointBytes[group] = uint64(byteCount)
}

// TakeChangeFlag reports whether a checkpoint may be outdated. After true, the caller must request one.
func (b *DiskBudget) TakeChangeFlag() bool { return !b.isUnchanged.Swap(true) }

func (r *Replica) getDiskBudget() *DiskBudget { return &r.host.config.Registry.DiskBudget }
