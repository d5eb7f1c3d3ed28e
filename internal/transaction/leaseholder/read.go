package leaseholder

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
	"github.com/lemonfield-pay/parakv/internal/transaction/locktable"
)

// evaluateRead serves a point read. A fresh read waits for the outcomes of the write locks that
// were present when it arrived, whatever their lock timestamp, and then returns the newest
// versions. If a later lock could commit below those, it pins the lowest timestamp that is
// fresh and waits at most once more, so a stream of adds cannot starve it.
func (l *Leaseholder) evaluateRead(r *request, read *wire.Read, now hlc.Timestamp) {
	if l.mustShedRead() {
		l.finishRequest(r, &wire.ReadResult{IsShed: true})
		return
	}
	if read.Reserve && r.participant != nil && !l.isClosed(r.participant, now) && !l.reserveKeys(r, read.Keys, now) {
		return
	}
	at := read.Timestamp
	if read.Fresh {
		at = r.bound
	}
	lowestLockTimestamp, blocked := l.blockOnKeys(r, read.Keys, at)
	if blocked {
		return
	}
	decidedThrough := min(now, lowestLockTimestamp.Add(-time.Microsecond))
	if r.isPinned {
		at = max(at, decidedThrough)
	}
	if !read.Fresh || r.isPinned {
		l.respondIfRetained(r, at, &wire.ReadResult{Versions: l.readVersions(read.Keys, at), ValidThrough: at})
		return
	}
	versions := l.readVersions(read.Keys, hlc.MaxTimestamp)
	newest := r.bound
	for _, version := range versions {
		newest = max(newest, version.Timestamp)
	}
	if lowestLockTimestamp <= newest {
		r.bound, r.isPinned = l.findFreshTimestamp(read.Keys, r.bound), true
		l.evaluateRead(r, read, now)
		return
	}
	l.respondIfRetained(r, r.bound, &wire.ReadResult{Versions: versions, ValidThrough: max(newest, decidedThrough)})
}

// findFreshTimestamp returns a timestamp at which keys have every commit that was acknowledged before a read
// arrived at bound. It requires the outcomes of all locks up to bound. A lock above bound was taken after that
// arrival, so the read may omit its commit.
func (l *Leaseholder) findFreshTimestamp(keys [][]byte, bound hlc.Timestamp) hlc.Timestamp {
	timestamp := bound
	for _, key := range keys {
		timestamp = max(timestamp, l.state.PeekVersion(key, hlc.MaxTimestamp).Timestamp, l.locks.FindLastCommitTimestamp(key, bound))
	}
	return timestamp
}

func (l *Leaseholder) reserveKeys(r *request, keys [][]byte, now hlc.Timestamp) bool {
	for _, key := range keys {
		blocker := l.locks.FindReservationBlocker(r.Owner, key)
		for l.askCoordinators(r, blocker, true) {
			blocker = l.locks.FindReservationBlocker(r.Owner, key)
		}
		if blocker != nil && l.isQueueFull(r, key) {
			l.finishRequest(r, &wire.ReadResult{IsShed: true, QueueKey: key})
			return false
		} else if blocker != nil {
			l.block(r, blocker, key, locktable.ModeExclusive)
			return false
		}
	}
	for _, key := range keys {
		l.locks.Reserve(r.Owner, key, now)
	}
	return true
}

// blockOnKeys asks about the locks of all keys at once, and waits for one.
func (l *Leaseholder) blockOnKeys(r *request, keys [][]byte, bound hlc.Timestamp) (lowestLockTimestamp hlc.Timestamp, blocked bool) {
	for {
		var blocker *locktable.Owner
		var blockedKey []byte
		lowestLockTimestamp = hlc.MaxTimestamp
		for _, key := range keys {
			owner, lockTimestamp := l.locks.FindReadBlocker(r.Owner, key, bound)
			if lowestLockTimestamp = min(lowestLockTimestamp, lockTimestamp); owner != nil {
				blocker, blockedKey = owner, key
			}
		}
		switch {
		case blocker == nil:
			return lowestLockTimestamp, false
		case l.askCoordinators(r, blocker, false):
			continue
		case r.Owner == nil:
			l.beginWait(r, blocker, blockedKey)
			l.locks.BlockRead(&r.Waiter, blocker, blockedKey, bound)
		default:
			l.block(r, blocker, blockedKey, noClaim)
		}
		return 0, true
	}
}

// blockOnSpans waits for the resolution of a commit if the request needs its rows, and otherwise for its timestamp.
func (l *Leaseholder) blockOnSpans(r *request, spans []kv.Span, bound hlc.Timestamp, needsRows bool) bool {
	for {
		blocker, key := l.locks.FindSpanBlocker(r.Owner, spans, bound, needsRows)
		if blocker == nil {
			return false
		} else if !l.askCoordinators(r, blocker, needsRows) {
			l.block(r, blocker, key, noClaim)
			return true
		}
	}
}

func (l *Leaseholder) readVersions(keys [][]byte, at hlc.Timestamp) []kv.Version {
	versions := make([]kv.Version, 0, len(keys))
	byteCount, pieceBytes := 0, 0
	for _, key := range keys {
		version := l.applyCommits(key, at, l.state.Get(key, at))
		versions = append(versions, version)
		byteCount += len(key) + len(version.Value)
		if pieceBytes += eventloop.CountPieceBytes(key, version.Value); pieceBytes >= l.Context.PieceBytes {
			break
		}
	}
	l.readBudget.addBytes(l.Context.Now, byteCount)
	return versions
}
