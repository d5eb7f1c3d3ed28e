package leaseholder

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/metrics"
)

// maxBatchReadBytes bounds the rows that the leaseholders of one event loop return
// in one batch. The size of a request says nothing about that of its response, so
// admission cannot: a few thousand short requests may ask for 16 MiB each.
const maxBatchReadBytes = 128 << 20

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

// mustShedRead reports, and counts, a read that arrives after the budget is spent.
func (l *Leaseholder) mustShedRead() bool {
	if l.readBudget.batchStart != l.Context.Now || l.readBudget.byteCount <= maxBatchReadBytes {
		return false
	}
	l.Context.Metrics.Count(metrics.RequestShed)
	return true
}
