package leaseholder

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/transaction/groupstate"
)

// DefaultPieceKeyCount keys, deleted ones included, take a scan or a validation about 100 µs. It then
// pauses for the loop's other work.
const DefaultPieceKeyCount = 256

// minMergedKeyCount keys cost about as much as opening the store for a further piece.
const minMergedKeyCount = 64

// A result with dense rows ends after the longer of minDenseResultTime and wire.Scan.SkipMicroseconds, so that its caller can end the page in time.
const minDenseResultTime = 100 * time.Millisecond

// pieceProgress is the state of a request between its pieces.
type pieceProgress struct {
	remainingSpans []kv.Span
	result         wire.ScanResult
	// byteCount is the size of the rows of result.
	byteCount int
	readRows
}

func (l *Leaseholder) makePiece() *mvcc.Piece {
	return &mvcc.Piece{RemainingKeyCount: cmp.Or(l.PieceKeyCount, DefaultPieceKeyCount)}
}

// evaluateScan reads a piece first and then checks for locks, so that it waits only for
// those within the part of the span that it returns.
func (l *Leaseholder) evaluateScan(r *request, scan *wire.Scan) {
	pass := &r.scanPass
	if l.blockOnAwaitedSpan(r, scan) {
		return
	}
	span, timestamp := pass.limitSpan(scan), cmp.Or(pass.timestamp, scan.Timestamp)
	progress := pieceProgress{remainingSpans: []kv.Span{span}}
	if r.pieces != nil {
		progress = *r.pieces
	}
	result, commitCount, initialRowCount := &progress.result, l.locks.CountCommits(), len(progress.result.Rows)
	maxBytes := l.limitResultBytes(r, scan.MaxBytes)
	piece, covered := l.readScanPiece(scan, timestamp, maxBytes, &progress)
	remaining, isFinished := progress.remainingSpans[0], bytes.Equal(covered.End, span.End)
	if scan.Reverse {
		remaining.End, isFinished = covered.Start, bytes.Equal(covered.Start, span.Start)
	} else {
		remaining.Start = covered.End
	}
	if piece.HasNewerVersion && len(result.Rows) == 0 && !isFinished && l.renewOldTimestamp(r, scan, timestamp) {
		l.evaluateScan(r, scan)
		return
	}
	if l.refuseDisputedSpans(r, timestamp, covered) {
		return
	}
	if l.blockOnSpans(r, []kv.Span{covered}, r.getScanBound(scan), false) {
		pass.recordWait(scan, covered, result, result.Truncated || isFinished)
		return
	} else if l.locks.CountCommits() != commitCount {
		l.evaluateScan(r, scan) // The piece lacks a commit that the search for locks has marked.
		return
	}
	if scan.IsFresh && piece.HasNewerVersion {
		result.NewerTimestamp = r.evaluatedAt
	}
	pieceKeyCount := l.makePiece().RemainingKeyCount
	switch elapsed := l.Context.Now - r.arrivedAt; {
	case result.Truncated || isFinished || elapsed < time.Duration(scan.SkipMicroseconds)*time.Microsecond:
	case isRenewable(scan) && !l.isLongScan(r):
		// Waits have used up SkipMicroseconds. After an early end, the caller would repeat the scan at a timestamp that cannot be renewed.
	case 2*(len(result.Rows)-initialRowCount) < pieceKeyCount:
		result.ResumeKey = piece.LastKey
	default:
		result.Truncated = elapsed >= minDenseResultTime
	}
	if result.Truncated || isFinished || result.ResumeKey != nil {
		l.finishScanPass(r, scan, result, maxBytes)
		return
	}
	pass.visitedKeyCount += max(pieceKeyCount-piece.RemainingKeyCount, min(minMergedKeyCount, pieceKeyCount))
	progress.remainingSpans = []kv.Span{remaining}
	l.pauseRequest(r, &progress)
}

// readScanPiece appends the rows of the next piece to progress, and returns the keys that it has covered.
func (l *Leaseholder) readScanPiece(scan *wire.Scan, timestamp hlc.Timestamp, maxBytes int, progress *pieceProgress) (piece *mvcc.Piece, covered kv.Span) {
	piece, result := l.makePiece(), &progress.result
	// The keys that are merged from memory cost no more than the rows that the scan still needs.
	mergedKeyCount := min(piece.RemainingKeyCount, max(minMergedKeyCount, int(scan.MaxRowCount)-len(result.Rows)))
	covered = l.state.LimitCounterSearch(l.locks.LimitCommitSearch(progress.remainingSpans[0], scan.Reverse, mergedKeyCount), scan.Reverse, mergedKeyCount)
	var commits []groupstate.Row
	l.locks.VisitCommittedKeys(covered, func(key []byte, first, last hlc.Timestamp) {
		if piece.HasNewerVersion = piece.HasNewerVersion || last > timestamp; first <= timestamp {
			commits = append(commits, groupstate.Row{Key: bytes.Clone(key), Version: l.applyCommits(key, timestamp, l.state.Get(key, timestamp))})
		}
	})
	l.state.Scan(piece, covered, timestamp, scan.Reverse, commits, func(key []byte, version kv.Version) bool {
		result.Rows = append(result.Rows, wire.Row{Key: key, Version: version})
		progress.byteCount += result.Rows[len(result.Rows)-1].CountBytes()
		result.Truncated = len(result.Rows) >= int(scan.MaxRowCount) || progress.byteCount >= maxBytes
		return !result.Truncated
	})
	if result.Truncated {
		covered, _ = covered.SplitAfter(result.Rows[len(result.Rows)-1].Key, scan.Reverse)
	} else if piece.LastKey != nil {
		covered, _ = covered.SplitAfter(piece.LastKey, scan.Reverse)
	}
	return piece, covered
}

// finishScanPass responds with result, or repeats the scan at a fresh timestamp.
func (l *Leaseholder) finishScanPass(r *request, scan *wire.Scan, result *wire.ScanResult, maxBytes int) {
	if l.startNextPass(r, scan, result) {
		l.evaluateScan(r, scan)
		return
	}
	pass := &r.scanPass
	if getLastKey(result) == nil {
		result.ResumeKey = pass.lastKey
	}
	if last := len(result.Rows) - 1; result.Truncated && result.Rows[last].CountBytes() > maxBytes {
		result.OmittedRowBytes = uint32(result.Rows[last].CountBytes())
		result.Rows = slices.Delete(result.Rows, last, last+1)
	}
	if pass.timestamp != 0 {
		result.SetReadTimestamp(pass.timestamp)
	}
	l.respondIfRetained(r, cmp.Or(pass.timestamp, scan.Timestamp), result)
}

// findChangedKey continues the validation of spans, and pauses the request unless isFinished.
func (l *Leaseholder) findChangedKey(r *request, spans []kv.Span, after hlc.Timestamp) (key []byte, isFinished bool) {
	if r.pieces != nil {
		spans = r.pieces.remainingSpans
	} else {
		spans = slices.Clone(spans)
	}
	key, remaining := l.state.FindChangedKey(l.makePiece(), spans, after)
	if len(remaining) == 0 {
		if r.pieces != nil {
			r.pieces.remainingSpans = nil
		}
		return key, true
	}
	if r.pieces == nil {
		remaining = kv.CloneSpans(remaining)
	}
	l.pauseRequest(r, &pieceProgress{remainingSpans: remaining})
	return nil, false
}

// evaluateValidate checks for locks once, because later ones are timestamped above the validation.
func (l *Leaseholder) evaluateValidate(r *request, validate *wire.Validate) {
	if l.refuseDisputedSpans(r, validate.From, validate.Spans...) {
		return
	}
	if r.pieces == nil && l.blockOnSpans(r, validate.Spans, validate.To, true) {
		return
	}
	if key, isFinished := l.findChangedKey(r, validate.Spans, validate.From); isFinished {
		l.respondIfRetained(r, validate.From, &wire.ValidateResult{ChangedKey: key})
	}
}

// validateReadSpans reports whether the Prepare may lock its read spans. Otherwise it rejects, blocks
// or pauses the request. From its first pause, in-memory locks keep the validated keys unchanged.
func (l *Leaseholder) validateReadSpans(r *request, prepare *wire.Prepare) bool {
	isFirstPiece := r.pieces == nil
	if isFirstPiece {
		if blocker, key := l.findSpanLockBlocker(r, prepare.ReadSpans); blocker != nil {
			if !l.rejectCertainConflict(r, prepare, key) {
				l.blockSpanLock(r, blocker, key)
			}
			return false
		}
	}
	key, isFinished := l.findChangedKey(r, prepare.ReadSpans, prepare.ReadTimestamp)
	switch {
	case !isFinished:
		if isFirstPiece {
			l.locks.ProtectSpans(r.Owner, kv.CloneSpans(prepare.ReadSpans), r.evaluatedAt)
		}
		return false
	case key == nil && prepare.ReadTimestamp < l.state.GetHorizons().History:
		// A collected deletion could hide a change.
		l.Context.Metrics.Count(metrics.ReadExpired)
		key = prepare.ReadSpans[0].Start
	case key == nil:
		return true
	}
	l.rejectPrepare(r, prepare, wire.PrepareResult{Status: wire.PrepareConflict, Key: key})
	return false
}
