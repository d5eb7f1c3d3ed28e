package leaseholder

import (
	"bytes"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
	"github.com/lemonfield-pay/parakv/internal/transaction/locktable"
)

// evaluateRead serves a point read. A fresh read waits for the outcomes of the write locks that
// were present when it arrived, whatever their lock timestamp, and then returns the newest
// versions. If a later lock could commit below those, it pins the lowest timestamp that is
// fresh and waits at most once more, so a stream of adds cannot starve it.
//
// A transaction that only reads commits at a ValidThrough. So that of its fresh read
// is r.bound or now, each of which a clock has issued for this request alone.
func (l *Leaseholder) evaluateRead(r *request, read *wire.Read, now hlc.Timestamp) {
	l.learnReportedCommit(read)
	if l.refuseDisputedRead(r, read) {
		return
	}
	if read.Reserve && r.participant != nil && !l.isClosed(r.participant, now) && !l.reserveKeys(r, read.Keys, now) {
		return
	}
	if !read.Fresh {
		l.readAtTimestamp(r, read)
		return
	}
	lowestLockTimestamp, blocked := l.blockOnKeys(r, read.Keys, r.bound)
	if blocked {
		return
	}
	decidedThrough := min(now, lowestLockTimestamp.Add(-time.Microsecond))
	needsUniqueTimestamp := !r.PassesOpenWriters
	if needsUniqueTimestamp && decidedThrough < now {
		decidedThrough = r.bound
	}
	if r.isPinned {
		at := max(r.bound, decidedThrough)
		l.respondIfRetained(r, at, l.readVersions(r, read, at, hlc.MaxTimestamp).makeResult(read, at))
		return
	}
	// The newest versions are a snapshot only if none is above maxVersionTimestamp.
	maxVersionTimestamp := lowestLockTimestamp - 1
	if needsUniqueTimestamp {
		maxVersionTimestamp = min(maxVersionTimestamp, decidedThrough)
	}
	rows := l.readVersions(r, read, hlc.MaxTimestamp, maxVersionTimestamp)
	newest := max(r.bound, rows.newestTimestamp)
	if newest > maxVersionTimestamp {
		fresh := l.findFreshTimestamp(read.Keys, rows, r.bound)
		if needsUniqueTimestamp && fresh > r.bound {
			fresh = max(fresh, now)
		}
		r.bound, r.isPinned = fresh, true
		l.evaluateRead(r, read, now)
		return
	}
	l.respondIfRetained(r, r.bound, rows.makeResult(read, max(newest, decidedThrough)))
}

// lookupKeyCount keys of a scan take as long as one point read.
const lookupKeyCount = 8

// readAtTimestamp reads one piece of the keys, and pauses the request if any remain. The first piece asks about the
// locks of all keys. Each later one checks its own again, because a lock that returns from a handover is undecided.
func (l *Leaseholder) readAtTimestamp(r *request, read *wire.Read) {
	var progress pieceProgress
	if r.pieces != nil {
		progress = *r.pieces
	}
	remaining := read.Keys[len(progress.versions):]
	keys := remaining[:min(len(remaining), max(1, l.makePiece().RemainingKeyCount/lookupKeyCount))]
	checked := keys
	if r.pieces == nil {
		checked = remaining
	}
	if _, blocked := l.blockOnKeys(r, checked, read.Timestamp); blocked {
		return
	}
	progress.versions = slices.Grow(progress.versions, len(remaining))
	isFull := l.appendVersions(&progress.readRows, keys, read.Timestamp, hlc.MaxTimestamp, l.limitResultBytes(r, read.MaxResultBytes))
	if len(progress.versions) < len(read.Keys) && !isFull {
		l.pauseRequest(r, new(progress))
	} else {
		l.respondIfRetained(r, read.Timestamp, progress.makeResult(read, read.Timestamp))
	}
}

// findFreshTimestamp returns a timestamp at which keys have every commit that was acknowledged before a read
// arrived at bound. It requires the outcomes of all locks up to bound. A lock above bound was taken after that
// arrival, so the read may omit its commit. rows has the newest versions of the first keys.
func (l *Leaseholder) findFreshTimestamp(keys [][]byte, rows readRows, bound hlc.Timestamp) hlc.Timestamp {
	timestamp := max(bound, rows.newestResolvedTimestamp)
	for index, key := range keys {
		if index >= len(rows.versions) {
			timestamp = max(timestamp, l.state.PeekVersion(key, hlc.MaxTimestamp).Timestamp)
		}
		timestamp = max(timestamp, l.locks.FindLastCommitTimestamp(key, bound))
	}
	return timestamp
}

func (l *Leaseholder) reserveKeys(r *request, keys [][]byte, now hlc.Timestamp) bool {
	for _, key := range keys {
		blocker := l.locks.FindReservationBlocker(r.Owner, key)
		for l.askCoordinators(r, blocker, true) {
			blocker = l.locks.FindReservationBlocker(r.Owner, key)
		}
		if blocker == nil {
			blocker = l.locks.FindClaimBlocker(&r.Waiter, key, locktable.ModeExclusive, now)
		}
		if blocker != nil && l.isQueueFull(r, key) {
			l.finishRequest(r, &wire.ReadResult{QueueKey: key})
			return false
		} else if blocker != nil {
			l.block(r, blocker, key, locktable.ModeExclusive)
			return false
		}
	}
	if !l.admitReservation(r, keys) {
		return false
	}
	for _, key := range keys {
		l.locks.Reserve(r.Owner, key, now)
	}
	return true
}

// keyWait is the progress of a read through the locks of its keys. It waits for them from the last key to the first.
type keyWait struct {
	// remainingCount is zero, or the number of keys up to and including the one that blocks the read.
	remainingCount int
	// visitedAllAt is the evaluatedAt of the latest visit of all blockers.
	visitedAllAt hlc.Timestamp
}

// blockOnKeys asks about the locks of all keys at once, and waits for one. It returns false only
// after one search of all keys has found no blocker, so r.keyWait cannot affect a result.
func (l *Leaseholder) blockOnKeys(r *request, keys [][]byte, bound hlc.Timestamp) (lowestLockTimestamp hlc.Timestamp, blocked bool) {
	if l.continueKeyWait(r, keys, bound) {
		return 0, true
	}
	if r.hasWaited {
		l.Context.Metrics.Count(metrics.ReadRechecked)
	}
	for {
		var blocker *locktable.Owner
		lowestLockTimestamp = hlc.MaxTimestamp
		r.keyWait = keyWait{}
		for index, key := range keys {
			owner, lockTimestamp := l.locks.FindReadBlocker(r.Owner, key, bound)
			if lowestLockTimestamp = min(lowestLockTimestamp, lockTimestamp); owner != nil {
				blocker, r.keyWait.remainingCount = owner, index+1
			}
		}
		if blocker == nil {
			return lowestLockTimestamp, false
		}
		if !l.askCoordinators(r, blocker, false) {
			l.waitForKey(r, blocker, keys, bound)
			return 0, true
		}
	}
}

// continueKeyWait reports whether a woken read waits for a further commit. It resumes at the key that blocked the read, so
// the number of waits does not multiply the cost of its keys. An open writer ends it: the read may have to ask all of them again.
func (l *Leaseholder) continueKeyWait(r *request, keys [][]byte, bound hlc.Timestamp) bool {
	wait := &r.keyWait
	wait.remainingCount = min(wait.remainingCount, len(keys))
	for wait.remainingCount > 0 {
		blocker, _ := l.locks.FindReadBlocker(r.Owner, keys[wait.remainingCount-1], bound)
		switch {
		case blocker == nil:
			wait.remainingCount--
		case r.PassesOpenWriters && !l.findParticipant(blocker.Transaction.ID).isStaged:
			return false
		case !l.askCoordinators(r, blocker, false):
			l.waitForKey(r, blocker, keys, bound)
			return true
		}
	}
	return false
}

// waitForKey makes the read wait for blocker's lock on the last key that remains in r.keyWait.
func (l *Leaseholder) waitForKey(r *request, blocker *locktable.Owner, keys [][]byte, bound hlc.Timestamp) {
	wait := &r.keyWait
	key := keys[wait.remainingCount-1]
	if r.Owner == nil {
		l.beginWait(r, blocker, key)
		l.locks.BlockRead(&r.Waiter, blocker, key, bound)
		return
	}
	l.block(r, blocker, key, noClaim)
	if r.PassesOpenWriters && wait.visitedAllAt != 0 && r.evaluatedAt.Sub(wait.visitedAllAt) < retryInterval {
		return
	}
	if visit := l.makeBlockerVisitor(r); visit != nil {
		wait.visitedAllAt = r.evaluatedAt
		l.locks.VisitKeyBlockers(r.Owner, keys, bound, visit)
	}
}

// blockOnSpans waits for the resolution of a commit if the request needs its rows, and otherwise for its timestamp.
func (l *Leaseholder) blockOnSpans(r *request, spans []kv.Span, bound hlc.Timestamp, needsRows bool) bool {
	blocker, key := l.findSpanBlocker(r, spans, bound, needsRows)
	if blocker == nil {
		return false
	}
	l.block(r, blocker, key, noClaim)
	if visit := l.makeBlockerVisitor(r); visit != nil {
		l.locks.VisitReadBlockers(r.Owner, spans, bound, visit)
	}
	return true
}

// findSpanBlocker is locktable.Table.FindSpanBlocker with every commit that is known. It asks for the other outcomes.
func (l *Leaseholder) findSpanBlocker(r *request, spans []kv.Span, bound hlc.Timestamp, needsRows bool) (*locktable.Owner, []byte) {
	for {
		if blocker, key := l.locks.FindSpanBlocker(r.Owner, spans, bound, needsRows); !l.askCoordinators(r, blocker, needsRows) {
			return blocker, key
		}
	}
}

// readRows is the versions of the first keys of a read.
type readRows struct {
	versions []kv.Version
	// valueBytes is the size of their values, and pieceBytes their eventloop.CountPieceBytes.
	valueBytes, pieceBytes int
	omittedValueBytes      int
	// newestTimestamp is the highest timestamp of the versions, and newestResolvedTimestamp the same without the commits that still hold locks.
	newestTimestamp, newestResolvedTimestamp hlc.Timestamp
}

func (rows readRows) makeResult(read *wire.Read, validThrough hlc.Timestamp) *wire.ReadResult {
	result := read.MakeResult(rows.versions, validThrough)
	result.OmittedValueBytes = uint32(rows.omittedValueBytes)
	return result
}

func (l *Leaseholder) readVersions(r *request, read *wire.Read, at, maxVersionTimestamp hlc.Timestamp) readRows {
	rows := readRows{versions: make([]kv.Version, 0, len(read.Keys))}
	l.appendVersions(&rows, read.Keys, at, maxVersionTimestamp, l.limitResultBytes(r, read.MaxResultBytes))
	return rows
}

// appendVersions stops once rows have maxBytes or fill a piece, and before a value above maxBytes, which it does not copy.
// It also stops after a version above maxVersionTimestamp.
func (l *Leaseholder) appendVersions(rows *readRows, keys [][]byte, at, maxVersionTimestamp hlc.Timestamp, maxBytes int) (isFull bool) {
	l.prefetchReads(keys)
	for _, key := range keys {
		resolved := l.state.PeekVersion(key, at)
		version := l.applyCommits(key, at, resolved)
		if len(version.Value) > maxBytes {
			rows.omittedValueBytes = len(version.Value)
			return true
		}
		version.Value = bytes.Clone(version.Value)
		rows.versions = append(rows.versions, version)
		rows.valueBytes += len(version.Value)
		rows.pieceBytes += eventloop.CountPieceBytes(key, version.Value)
		rows.newestTimestamp = max(rows.newestTimestamp, version.Timestamp)
		rows.newestResolvedTimestamp = max(rows.newestResolvedTimestamp, resolved.Timestamp)
		if rows.valueBytes >= maxBytes || rows.pieceBytes >= l.Context.PieceBytes || version.Timestamp > maxVersionTimestamp {
			return true
		}
	}
	return false
}
