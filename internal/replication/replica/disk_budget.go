package replica

import (
	"sync"
	"sync/atomic"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// minBudgetedAppendBytes exempts the appends of transfers, which cannot fill a disk between two checks.
const minBudgetedAppendBytes = 16 << 10

// DiskBudget limits the large appends of a node's replicas to the free space of its disk. Leaders learn of a full disk only
// after a check and a heartbeat, with more entries in transit, and any stalled commit ends a suspension.
// Any goroutine may use it. The zero value limits no append.
type DiskBudget struct {
	// maxAppendedBytes limits appendedBytes if hasLimit is set.
	appendedBytes, maxAppendedBytes atomic.Uint64
	hasLimit                        atomic.Bool
	// isUnchanged is cleared by a replica's first log record after its checkpoint.
	isUnchanged atomic.Bool

	mutex sync.Mutex
	// checkpointBytes has the encoded size of each replica's latest checkpoint.
	checkpointBytes map[kv.GroupID]uint64
}

// SetAppendLimit allows further large appends until their sum reaches maxBytes.
func (b *DiskBudget) SetAppendLimit(maxBytes uint64) {
	b.maxAppendedBytes.Store(maxBytes)
	b.appendedBytes.Store(0)
	b.hasLimit.Store(true)
}

func (b *DiskBudget) isAppendLimitReached() bool {
	return b.hasLimit.Load() && b.appendedBytes.Load() >= b.maxAppendedBytes.Load()
}

func (b *DiskBudget) recordAppend(byteCount int) {
	if byteCount >= minBudgetedAppendBytes {
		b.appendedBytes.Add(uint64(byteCount))
	}
}

// CountRewrittenBytes returns the space that replacing the checkpoints may take. The next ones write all
// held locks again, as locks or as rows, and the merge that frees the old ones copies one at a time.
func (b *DiskBudget) CountRewrittenBytes() uint64 {
	totalBytes, maxBytes := b.measureCheckpoints(func(kv.GroupID) bool { return true })
	return totalBytes + maxBytes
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

// admitAppend reports whether message fits the DiskBudget. A refused append is like a lost one, which its leader sends again.
func (r *Replica) admitAppend(message *wire.Raft) bool {
	budget, byteCount := r.getDiskBudget(), 0
	for index := range message.Entries {
		byteCount += len(message.Entries[index].Data)
	}
	if byteCount >= minBudgetedAppendBytes && r.group != kv.SystemGroupID && budget.isAppendLimitReached() {
		// A full leader may have no other follower with space, and only its entries can release the locks. It gets one append per check.
		if budget.appendedBytes.Load() > 0 || !r.getStoragePressure(message.From).IsDiskFull() {
			return false
		}
	}
	budget.recordAppend(byteCount)
	return true
}
