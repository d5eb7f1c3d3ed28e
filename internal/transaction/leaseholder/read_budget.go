package leaseholder

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// maxBatchReadBytes bounds the rows that the leaseholders of one event loop return
// in one batch. The size of a request says nothing about that of its response, so
// admission cannot: a few thousand short requests may ask for 16 MiB each.
const maxBatchReadBytes = 128 << 20

// After maxUndeferredPieceCount pieces in one batch, point reads wait for a later turn, because the loop answers no ping while it copies rows.
const maxUndeferredPieceCount = 8

// readBudget counts the bytes read in the batch that began at batchStart.
type readBudget struct {
	batchStart time.Duration
	byteCount  int
}

func (b *readBudget) addBytes(batchStart time.Duration, byteCount int) {
	if b.batchStart != batchStart {
		*b = readBudget{batchStart: batchStart}
	}
	b.byteCount += byteCount
}

func (b *readBudget) exceedsLimit(batchStart time.Duration, maxBytes int) bool {
	return b.batchStart == batchStart && b.byteCount > maxBytes
}

// deferRead reports whether it has paused r. A reservation that has waited continues, because a pause would cost it its turn.
func (l *Leaseholder) deferRead(r *request, read *wire.Read) bool {
	mustContinue := r.isDeferred || (read.Reserve && r.hasWaited)
	if r.isDeferred = !mustContinue && l.readBudget.exceedsLimit(l.Context.Now, maxUndeferredPieceCount*l.Context.PieceBytes); r.isDeferred {
		l.pauseRequest(r, r.pieces)
	}
	return r.isDeferred
}

// mustShedRead reports, and counts, a read that arrives after the budget is spent.
func (l *Leaseholder) mustShedRead() bool {
	if !l.readBudget.exceedsLimit(l.Context.Now, maxBatchReadBytes) {
		return false
	}
	l.Context.Metrics.Count(metrics.RequestShed)
	return true
}
