package locktable

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// The waiters of a stalled lock hold back no other request. Otherwise one undecidable add would stop a hot account.
// On slow disks every lock is old, so a stalled one must also be much older than those that recently committed.

const (
	// StalledLockAge is the minimum age of a stalled lock.
	StalledLockAge = 500 * time.Millisecond
	// stallFactor times the recent lifetime of committed locks is the other minimum.
	stallFactor = 2
	// MinRecordedLifetime is the lifetime below which RecordLifetimes has no effect.
	MinRecordedLifetime = StalledLockAge / stallFactor
	// A lifetime above maxRecordedLifetime indicates an outage or an idle client, not slow commits.
	maxRecordedLifetime = 5 * time.Second
)

// stallThreshold is the stall age that the longest recent lifetime implies. It lasts for that same duration.
type stallThreshold struct {
	age       time.Duration
	expiresAt hlc.Timestamp
}

func (s *stallThreshold) recordLifetime(lockedAt, now hlc.Timestamp) {
	if lifetime := now.Sub(lockedAt); lifetime <= maxRecordedLifetime && now.Add(stallFactor*lifetime) > s.expiresAt {
		s.age, s.expiresAt = stallFactor*lifetime, now.Add(stallFactor*lifetime)
	}
}

// getStallTime returns the time after which a lock is stalled.
func (s *stallThreshold) getStallTime(lockedAt hlc.Timestamp) hlc.Timestamp {
	return max(lockedAt.Add(StalledLockAge), min(lockedAt.Add(s.age), s.expiresAt))
}

func (l *lock) getStallTime() hlc.Timestamp {
	return l.state.getOrCreateContention().stallThreshold.getStallTime(l.lockedAt)
}

// RecordLifetimes precedes the Release of a transaction that has committed.
func (t *Table) RecordLifetimes(owner *Owner, now hlc.Timestamp) {
	for _, l := range owner.locks {
		if l.state.first != l.state.last {
			l.state.getOrCreateContention().stallThreshold.recordLifetime(l.lockedAt, now)
		}
	}
	if count := len(owner.spanLocks); count > 0 {
		t.spanStallThreshold.recordLifetime(owner.spanLocks[count-1].lockedAt, now)
	}
}

// IsStalled reports whether the request waits for a stalled lock.
func (w *Waiter) IsStalled(now hlc.Timestamp) bool { return w.stallsAt != 0 && now > w.stallsAt }

// FindStalledHolder returns the oldest other holder of key if its lock conflicts with mode and is stalled, or nil.
func (t *Table) FindStalledHolder(owner *Owner, key []byte, mode Mode, now hlc.Timestamp) *Owner {
	state := t.findKey(key)
	if state == nil {
		return nil
	}
	l := state.findFirstOtherLock(owner)
	if l == nil || l.mode == ModeExclusive || areCompatible(l.mode, mode) || now <= l.getStallTime() {
		return nil // An exclusive lock is either the only blocker, or one that is about to be released.
	}
	return l.owner
}

// findStallTime returns the stall time of blocker's lock on key that conflicts with mode, or zero if it only has a claim.
func (t *Table) findStallTime(blocker *Owner, key []byte, mode Mode) hlc.Timestamp {
	if l := t.findKey(key).findLock(blocker); l != nil && !areCompatible(l.mode, mode) {
		return l.getStallTime()
	}
	if l := t.spans.findOwnLock(blocker, key); l != nil && mode != ModeShared {
		return t.spanStallThreshold.getStallTime(l.lockedAt)
	}
	return 0
}
