package leaseholder

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// A scan must pass every key that was written after its timestamp. So on a busy span each delay would raise its cost,
// and with it the delay of the other scans. A small fresh scan outside a transaction may read at any later timestamp,
// which it reports as ScanResult.NewerTimestamp. It starts again at the leaseholder's clock in two cases:
//
//   - Its timestamp is old, and it has met newer versions before its first row.
//   - It has found its last key, and has met newer versions or waited for locks. It then knows the outcomes of all locks
//     that its keys had at its arrival, so the clock is above their commits. The repetition covers only those keys.

const (
	// maxRenewableRowCount is the highest row limit of a small scan.
	maxRenewableRowCount = maxForegroundPieceCount * DefaultPieceKeyCount
	// A timestamp is old after the longer of these, which exceed an ordinary wait for a lock.
	minRenewalAge, minRenewalRoundCount = 50 * time.Millisecond, 4
	// maxRenewalCount bounds the renewals of an old timestamp, because the scan then waits for further locks.
	maxRenewalCount = 2
)

// scanStage says what a renewable scan knows about its freshness. Any other scan stays in scanInitial.
type scanStage uint8

const (
	scanInitial scanStage = iota
	// scanAwaitsLocks has a lastKey that the commits of the awaited locks may still move.
	scanAwaitsLocks
	// scanPredicted is fresh through that lastKey. If deletions have moved it, scanRepeated follows.
	scanPredicted
	// scanRepeated is scanInitial without a prediction.
	scanRepeated
	// scanFinal is fresh through a lastKey that was found after all waits.
	scanFinal
)

// scanPass is one read of a scan's span.
type scanPass struct {
	stage scanStage
	// timestamp is zero until it replaces that of the request.
	timestamp hlc.Timestamp
	// lastKey is nil for the whole span.
	lastKey      []byte
	renewalCount int
	// awaitedSpan is nil, or the keys of a piece that met a lock. The piece is read again only once they have none.
	awaitedSpan *kv.Span
	// visitedKeyCount is the cost of the pieces that have ended with a pause.
	visitedKeyCount int
}

func isRenewable(scan *wire.Scan) bool {
	return scan.IsFresh && !scan.KeepsTimestamp && scan.Reader == nil && scan.MaxRowCount <= maxRenewableRowCount
}

func (p *scanPass) limitSpan(scan *wire.Scan) kv.Span {
	if p.lastKey == nil {
		return scan.Span
	}
	span, _ := scan.Span.SplitAfter(p.lastKey, scan.Reverse)
	return span
}

// getScanBound returns the lock timestamp up to which the scan waits.
func (r *request) getScanBound(scan *wire.Scan) hlc.Timestamp {
	if scan.IsFresh {
		return max(r.bound, scan.Timestamp, r.scanPass.timestamp)
	}
	return scan.Timestamp
}

// getLastKey returns the end of a complete result, or nil if that is the end of its span.
func getLastKey(result *wire.ScanResult) []byte {
	if result.Truncated {
		return result.Rows[len(result.Rows)-1].Key
	}
	return result.ResumeKey
}

// recordWait follows a piece that a lock in covered blocks. isComplete is set if it would have ended result.
func (p *scanPass) recordWait(scan *wire.Scan, covered kv.Span, result *wire.ScanResult, isComplete bool) {
	p.awaitedSpan = new(covered.Clone())
	if isComplete && p.stage == scanInitial && isRenewable(scan) {
		p.stage, p.lastKey = scanAwaitsLocks, getLastKey(result)
	}
}

// blockOnAwaitedSpan reports whether the scan still waits after recordWait.
func (l *Leaseholder) blockOnAwaitedSpan(r *request, scan *wire.Scan) bool {
	pass := &r.scanPass
	if pass.awaitedSpan == nil {
		return false
	}
	if l.blockOnSpans(r, []kv.Span{*pass.awaitedSpan}, r.getScanBound(scan), false) {
		return true
	}
	if pass.stage == scanAwaitsLocks {
		pass.stage = scanPredicted
		l.resetScan(r)
		return l.blockOnAwaitedSpan(r, scan)
	}
	pass.awaitedSpan = nil
	return false
}

// renewOldTimestamp applies to a scan that has met newer versions before its first row. It reports whether the scan must start again.
func (l *Leaseholder) renewOldTimestamp(r *request, scan *wire.Scan, timestamp hlc.Timestamp) bool {
	minAge := max(minRenewalAge, minRenewalRoundCount*l.Context.Liveness.GetUnqueuedRoundTime())
	if !isRenewable(scan) || r.evaluatedAt.Sub(timestamp) < minAge || r.scanPass.renewalCount == maxRenewalCount || l.isLongScan(r) {
		return false
	}
	r.scanPass.renewalCount++
	l.resetScan(r)
	return true
}

// startNextPass takes a complete result, and reports whether the scan must start again.
func (l *Leaseholder) startNextPass(r *request, scan *wire.Scan, result *wire.ScanResult) bool {
	switch pass, lastKey := &r.scanPass, getLastKey(result); {
	case pass.stage == scanPredicted && lastKey == nil && pass.lastKey != nil:
		pass.stage, pass.lastKey = scanRepeated, nil
	case (pass.stage == scanInitial || pass.stage == scanRepeated) && result.NewerTimestamp != 0 && isRenewable(scan):
		pass.stage, pass.lastKey = scanFinal, lastKey
	default:
		return false
	}
	l.resetScan(r)
	return true
}

// resetScan discards the rows of r, and makes the clock its timestamp.
func (l *Leaseholder) resetScan(r *request) {
	l.Context.Metrics.Count(metrics.ScanRestarted)
	r.scanPass.timestamp, r.scanPass.visitedKeyCount, r.pieces = r.evaluatedAt, 0, nil
}
