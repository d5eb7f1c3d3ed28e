package leaseholder

import (
	"bytes"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/locktable"
)

// maxRejectedValueBytes is the largest value that a rejection carries.
const maxRejectedValueBytes = 1 << 10

// rejectPrepare replicates a fence in place of a staged Prepare. That proves to its coordinator, in the round
// of consensus that a commit would have taken, that it cannot commit. An open transaction needs no proof.
func (l *Leaseholder) rejectPrepare(r *request, prepare *wire.Prepare, result wire.PrepareResult) {
	otherCount := len(r.participant.waiting)
	if r.isRetained {
		otherCount--
	}
	// The fence would end the other requests first, with a result that is no proof.
	if prepare.IsUnstaged || l.isHandoverProposed || otherCount > 0 {
		// No entry shows that this leaseholder has no successor, so the coordinator must confirm a failed condition with a fresh read.
		result.Version, result.LockTimestamp = nil, 0
		l.finishRequest(r, &result)
	} else {
		l.rejectWithFence(r, result)
	}
}

func (l *Leaseholder) rejectWithFence(r *request, result wire.PrepareResult) {
	l.Context.Metrics.Count(metrics.RejectionFenced)
	id := r.Owner.Transaction.ID
	l.addClosingCommand(id, &command.Fence{ID: id})
	r.participant.fenceCause = &wire.PrepareResult{Status: result.Status, Key: bytes.Clone(result.Key)}
	result.IsFenced = true
	l.respondAtCommit(r, wire.Acknowledgement{Rejection: codec.Append(nil, &result)})
}

// makeClosedResult repeats the cause of a fence, because this result can precede the fenced rejection.
func (p *participant) makeClosedResult() *wire.PrepareResult {
	if p.fenceCause != nil {
		return p.fenceCause
	}
	return &wire.PrepareResult{Status: wire.PrepareClosed}
}

// makeFailedCondition includes the version that the key has at now, so that the coordinator need not read it.
// The coordinator reads a large one at now.
func makeFailedCondition(key []byte, version kv.Version, now hlc.Timestamp) wire.PrepareResult {
	result := wire.PrepareResult{Status: wire.PrepareConditionFailed, Key: key, LockTimestamp: now}
	if len(version.Value) <= maxRejectedValueBytes {
		result.Version = &version
	}
	return result
}

// rejectCertainConflict rejects a Prepare that blockedKey blocks if no wait could let it succeed.
func (l *Leaseholder) rejectCertainConflict(r *request, prepare *wire.Prepare, blockedKey []byte) (isRejected bool) {
	key := l.findCertainConflict(r, prepare, blockedKey)
	if key != nil {
		l.rejectPrepare(r, prepare, wire.PrepareResult{Status: wire.PrepareConflict, Key: bytes.Clone(key)})
	}
	return key != nil
}

// findCertainConflict returns a key that has changed since the transaction read it, or nil. Before the first
// wait it looks up all read keys and one piece of the spans. Afterwards it looks up only blockedKey.
func (l *Leaseholder) findCertainConflict(r *request, prepare *wire.Prepare, blockedKey []byte) (changedKey []byte) {
	isChanged := func(key []byte, after hlc.Timestamp) bool {
		return l.applyCommits(key, hlc.MaxTimestamp, l.state.PeekVersion(key, hlc.MaxTimestamp)).Timestamp > after
	}
	for index := range prepare.Writes {
		write := &prepare.Writes[index]
		if write.Requires&kv.RequireVersion != 0 && (!r.hasWaited || bytes.Equal(write.Key, blockedKey)) && isChanged(write.Key, write.ReadVersion) {
			return write.Key
		}
	}
	if slices.ContainsFunc(prepare.ReadSpans, func(span kv.Span) bool { return span.Contains(blockedKey) }) && isChanged(blockedKey, prepare.ReadTimestamp) {
		return blockedKey
	}
	if len(prepare.ReadSpans) > 0 && !r.hasWaited {
		changedKey, _ = l.state.FindChangedKey(l.makePiece(), slices.Clone(prepare.ReadSpans), prepare.ReadTimestamp)
	}
	return changedKey
}

// isDuplicate reports whether a write needs a key to be absent that an older transaction is creating, as when
// one transfer is submitted twice. The duplicate must release its other locks, which the older one may wait for.
func (l *Leaseholder) isDuplicate(r *request, write *kv.Write, blocker *locktable.Owner) bool {
	return write.Requires&kv.RequireAbsent != 0 && blocker.ProposedOutcome != locktable.OutcomeAborting && !l.isHandoverProposed &&
		blocker.Transaction.Precedes(&r.Owner.Transaction) && l.locks.IsInserting(blocker, write.Key)
}

// isQueueFull reports whether a new request for an exclusive lock would wait for over half of its time. In a longer
// queue, the lock would pass from one expiring transaction to the next, and none would commit.
func (l *Leaseholder) isQueueFull(r *request, key []byte) bool {
	return !r.hasWaited && l.isWaitTooLong(r, l.locks.EstimateWait(r.Owner, key))
}

func (l *Leaseholder) isWaitTooLong(r *request, wait time.Duration) bool {
	isFull := 2*wait > r.Owner.Transaction.ID.Deadline.Sub(r.evaluatedAt)
	if isFull {
		l.Context.Metrics.Count(metrics.RequestShed)
	}
	return isFull
}
