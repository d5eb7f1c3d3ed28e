package replica

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// A follower takes locks only if they fit its disk three times: in a checkpoint, in the next one, and in the merge that frees the first.
// Twice suffices once its group waits for it, because it can postpone those checkpoints, but not the rows of a commit.

const (
	stateCopyCount, awaitedStateCopyCount = 3, 2
	// awaitDetectionDelay without a higher wire.Raft.WithheldIndex shows that the group does not commit without the follower.
	awaitDetectionDelay = suspensionNoticeInterval * 3 / 2
	// refusalLifetime covers the backoff of a leader and the transfer of its next state.
	refusalLifetime = 5 * time.Second
)

// spaceRefusal is a series of refusals during which the group has reported no commit.
type spaceRefusal struct {
	// startedAt is zero outside a series.
	startedAt                  time.Duration
	commitIndex, withheldIndex uint64
}

func (r *Replica) isSpaceRefusalCurrent() bool {
	return r.spaceRefusal.startedAt != 0 && r.commitIndex == r.spaceRefusal.commitIndex && r.withheldIndex == r.spaceRefusal.withheldIndex
}

func (r *Replica) isAwaitedByGroup() bool {
	return r.isSpaceRefusalCurrent() && r.context.Now-r.spaceRefusal.startedAt >= awaitDetectionDelay
}

func (r *Replica) recordSpaceRefusal() {
	if !r.isSpaceRefusalCurrent() {
		r.spaceRefusal = spaceRefusal{startedAt: r.context.Now, commitIndex: r.commitIndex, withheldIndex: r.withheldIndex}
	} else if r.isAwaitedByGroup() {
		r.getDiskBudget().blockingUntil.Store(int64(r.context.Now + refusalLifetime))
	}
}

// admitState reports whether the held locks of a state with stateBytes fit the disk.
func (r *Replica) admitState(stateBytes int) bool {
	copyCount := stateCopyCount
	if r.isAwaitedByGroup() {
		copyCount = awaitedStateCopyCount
	}
	otherBytes, _ := r.getDiskBudget().measureCheckpoints(func(group kv.GroupID) bool { return group != r.group })
	if stateBytes <= maxCatchUpWindowBytes || r.host.config.Store.HasSpaceFor(uint64(copyCount*stateBytes)+otherBytes) {
		return true
	}
	r.recordSpaceRefusal()
	return false
}

// admitAppend reports whether message fits the DiskBudget. A refused append is like a lost one, which its leader sends again.
func (r *Replica) admitAppend(message *wire.Raft) bool {
	budget, byteCount := r.getDiskBudget(), 0
	for index := range message.Entries {
		byteCount += len(message.Entries[index].Data)
	}
	if byteCount >= minBudgetedAppendBytes && r.group != kv.SystemGroupID && budget.isAppendLimitReached(r.isAwaitedByGroup()) {
		// A full leader may have no other follower with space, and only its entries can release the locks. It gets one append per check.
		if budget.appendedBytes.Load() > 0 {
			return false
		} else if !r.getStoragePressure(message.From).IsDiskFull() {
			r.recordSpaceRefusal()
			return false
		}
	}
	budget.recordAppend(byteCount)
	return true
}
