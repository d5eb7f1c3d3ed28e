package coordinator

import (
	"math"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
)

// A large step sends its writes in pieces, as an interactive transaction would, so that other
// requests get their turn on each loop, link and log between them. The pieces are spaced by
// time and not by acknowledgements, so the commit still waits for one round after the last.

const (
	// pieceInterval is the time that Context.PieceBytes take of a loop's rate, about 350 MB/s.
	pieceInterval = 1500 * time.Microsecond
	// longPieceInterval, about 130 MB/s, replaces it for a transaction above longTransactionPieceCount pieces. At the
	// higher rate, its pieces queue in the logs of their replicas, ahead of other commits.
	longPieceInterval         = 4 * time.Millisecond
	longTransactionPieceCount = 2
	// A transaction below 1/unpacedSizeDivisor of a piece never waits.
	unpacedSizeDivisor = 32
)

// piecePacer spaces the pieces of all transactions of a loop.
type piecePacer struct {
	// pieceQueue has the transactions that wait for their turn. They may have ended since.
	pieceQueue  []kv.TransactionID
	nextPieceAt time.Duration
}

// startPieces reports whether the running step is large enough for pieces, which then finish it.
func (t *transaction) startPieces(s *step) bool {
	if len(t.operations) == 0 {
		return false
	}
	if s.isCommit && len(t.readSpans) > 0 {
		t.listUnsentSpans()
	}
	if t.retainedBytes <= t.context.PieceBytes/unpacedSizeDivisor && t.unsentSpans == nil {
		return false
	}
	if s.isCommit {
		t.listUnsentKeys()
	} else {
		slices.Sort(t.written)
		t.written = slices.Compact(t.written)
	}
	if len(t.written) == 0 && t.unsentSpans == nil {
		return false
	}
	t.queueNextPiece()
	return true
}

// listUnsentSpans sets unsentSpans if the bounds of a commit's span locks, one per range, exceed a piece.
func (t *transaction) listUnsentSpans() {
	t.mergeReadSpans()
	var parts []kv.Span
	for _, span := range t.readSpans {
		for _, part := range t.context.Directory.SplitSpan(span) {
			parts = append(parts, part)
		}
	}
	if t.countPieceSpans(parts) == len(parts) {
		return
	}
	// Above the limit, stageCommit refuses the commit before any span is sent.
	whole := command.Prepare{ReadSpans: parts, Staging: &command.Record{LockKeys: t.appendLockKeys(nil, nil)}}
	if t.lockBytes+whole.CountBytes() <= limits.MaxPrepareBytes {
		t.unsentSpans = parts
	}
}

// countPieceSpans returns how many of the first spans fill a piece.
func (t *transaction) countPieceSpans(spans []kv.Span) (spanCount int) {
	for byteCount := 0; spanCount < len(spans) && byteCount < t.context.PieceBytes; spanCount++ {
		byteCount += len(spans[spanCount].Start) + len(spans[spanCount].End)
	}
	return spanCount
}

// GetNextPieceTime returns when SendDuePieces has work.
func (c *Coordinator) GetNextPieceTime() time.Duration {
	if len(c.pieceQueue) == 0 {
		return math.MaxInt64
	}
	return c.nextPieceAt
}

// SendDuePieces must follow the requests of each batch of events. The transactions take turns.
func (c *Coordinator) SendDuePieces() {
	for c.context.Now >= c.GetNextPieceTime() {
		t := c.findOpenTransaction(c.pieceQueue[0])
		if c.pieceQueue = c.pieceQueue[1:]; t != nil {
			t.sendPiece()
		}
	}
}

func (t *transaction) queueNextPiece() { t.pieceQueue = append(t.pieceQueue, t.meta.ID) }

func (t *transaction) sendPiece() {
	s := t.steps[0]
	if t.refreshRoutes(); s.isCommit && !t.checkCommitAvailability(t.queueNextPiece) {
		return
	}
	if spanCount := t.countPieceSpans(t.unsentSpans); spanCount < len(t.unsentSpans) {
		t.sendSpanPiece(spanCount)
		return
	}
	writeCount, byteCount := 0, 0
	for ; writeCount < len(t.written) && byteCount < t.context.PieceBytes; writeCount++ {
		write := &t.keys[t.written[writeCount]].write
		byteCount += eventloop.CountPieceBytes(write.Key, write.Value) + len(write.ExpectedValue)
	}
	interval := pieceInterval
	if t.retainedBytes > longTransactionPieceCount*t.context.PieceBytes {
		interval = longPieceInterval
	}
	// The unused rate of half an interval lets several small pieces share a batch of events.
	t.nextPieceAt = max(t.nextPieceAt, t.context.Now-pieceInterval/2) + interval*time.Duration(byteCount)/time.Duration(t.context.PieceBytes)
	if writeCount == len(t.written) {
		t.finishStep(s)
		t.runSteps()
	} else if t.pipelineWrites(t.written[:writeCount]) {
		t.context.Metrics.Count(metrics.WritePieceSent)
		t.written = t.written[writeCount:]
		t.queueNextPiece()
	}
}

// sendSpanPiece validates and locks the first spanCount of unsentSpans.
func (t *transaction) sendSpanPiece(spanCount int) {
	t.nextPieceAt = t.context.Now + longPieceInterval
	if t.checkCommitGates() && t.pipelinePrepares(t.buildPrepares(nil, t.unsentSpans[:spanCount], false)) {
		t.context.Metrics.Count(metrics.WritePieceSent)
		t.unsentSpans = t.unsentSpans[spanCount:]
		t.queueNextPiece()
	}
}
