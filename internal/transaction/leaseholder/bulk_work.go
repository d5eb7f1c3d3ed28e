package leaseholder

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/bulkshare"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

const (
	// A read outside a transaction is background work once it has visited the keys of this many full pieces, as when it passes many deleted keys.
	maxForegroundPieceCount = 4
	// A caller returns the credit of a read that waits for a lock, and other reads may then join the wait. After
	// creditLifetime, such a read may return only a small result, so that the end of the wait causes no long burst.
	creditLifetime = time.Second
)

// ClassifyRequest returns the class of a request that may visit many keys. isBulk is false for any other message.
func ClassifyRequest(message wire.Message) (class bulkshare.Class, isBulk bool) {
	switch message := message.(type) {
	case *wire.Scan:
		return getReadClass(message.IsBackground), true
	case *wire.Read:
		return getReadClass(message.IsBackground), message.IsBulk || len(message.Keys) > limits.SmallReadKeyCount
	case *wire.Validate:
		return bulkshare.Foreground, len(message.Spans) > limits.SmallReadKeyCount
	case *wire.ReadClock:
		return bulkshare.Foreground, len(message.Spans) > limits.SmallReadKeyCount
	case *wire.ReadChanges:
		return bulkshare.ChangeFeed, true
	case *wire.DeleteRows:
		return bulkshare.Maintenance, true
	default:
		return bulkshare.Foreground, false
	}
}

func getReadClass(isBackground bool) bulkshare.Class {
	if isBackground {
		return bulkshare.Background
	}
	return bulkshare.Foreground
}

// pauseRequest evaluates the next piece of r in a later turn.
func (l *Leaseholder) pauseRequest(r *request, progress *pieceProgress) {
	l.retainRequest(r)
	l.locks.Unblock(&r.Waiter)
	l.Context.Metrics.Count(metrics.RequestPaused)
	r.pieces = progress
	if r.participant != nil && r.hasWaited && !r.hasLockWaitEnded && r.body.GetKind() != wire.KindPrepare {
		r.hasLockWaitEnded = true
		l.Context.Respond(r.caller, &wire.Waiting{HasEnded: true}) // The remaining pieces count toward the blocking limit.
	}
	class, _ := ClassifyRequest(r.body)
	if r.Owner == nil && l.isLongScan(r) {
		class = bulkshare.Background
	}
	evaluatePiece := l.state.BindPreload(func() { l.evaluate(r) })
	l.Context.Bulk.AddTask(class, func() {
		if !r.hasResponse {
			evaluatePiece()
			l.locks.RetryWoken()
			l.replica.ScheduleFlush()
		}
	})
}

// isLongScan counts keys and not pieces, because a few locks end a piece.
func (l *Leaseholder) isLongScan(r *request) bool {
	return r.scanPass.visitedKeyCount >= maxForegroundPieceCount*l.makePiece().RemainingKeyCount
}

// runMaintenance is runJob for bulkshare.Maintenance.
func (l *Leaseholder) runMaintenance(work, done func()) { l.runJob(bulkshare.Maintenance, work, done) }

// runJob runs work off the loop, and then done in a turn of class.
func (l *Leaseholder) runJob(class bulkshare.Class, work, done func()) {
	l.Context.Bulk.StartJob(class)
	l.Context.RunInBackground(work, func() { l.Context.Bulk.FinishJob(class, done) })
}

// limitResultBytes takes the byte limit in the body of r. Zero is no limit.
func (l *Leaseholder) limitResultBytes(r *request, maxBytes uint32) int {
	if maxBytes == 0 {
		return limits.MaxFrameBytes
	}
	if r.isLongRead && l.Context.Now-r.arrivedAt >= creditLifetime {
		return min(int(maxBytes), l.Context.GetSmallResultBytes())
	}
	return int(maxBytes)
}
