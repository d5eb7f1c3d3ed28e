package mvcc

import (
	"sync/atomic"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/writebuffer"
)

// ingestionLock orders flushes and installations with the merges of some sections. A merge holds it from its
// first read to its excise, which would otherwise remove the rows of a flush in between.
// A waiting flush therefore makes the merge end at the next key.
type ingestionLock struct {
	// token is full while the lock is held. Unlike a mutex, it serves its waiters in order.
	token chan struct{}
	// waiterCount counts the flushes and installations that wait for the lock.
	waiterCount atomic.Int64
	// flushArrived ends a pause of the merge.
	flushArrived chan struct{}

	// watched is the logical keys that a merge has read without the lock, or empty.
	// isWatchViolated is set once a flush has changed them. The lock guards both.
	watched         rowcodec.Bounds
	isWatchViolated bool
}

func newIngestionLock() *ingestionLock {
	return &ingestionLock{token: make(chan struct{}, 1), flushArrived: make(chan struct{}, 1)}
}

// ingestionLocks has the lock of each tier's versions. That of the upper tier also covers the other
// keyspaces, so it is the only one that a flush needs, unless that clears spans in all tiers.
type ingestionLocks [tierCount]*ingestionLock

func makeIngestionLocks() (locks ingestionLocks) {
	for source := range locks {
		locks[source] = newIngestionLock()
	}
	return locks
}

// selectLock returns the lock that a merge of source within keys needs.
func (l *ingestionLocks) selectLock(source tier, keys rowcodec.Bounds) *ingestionLock {
	if rowcodec.Keyspace(keys.Lower[0]) != rowcodec.KeyspaceVersion {
		return l[upperTier]
	}
	return l[source]
}

// listFlushLocks returns the locks that the flush of buffer needs.
func (l *ingestionLocks) listFlushLocks(buffer *writebuffer.Buffer) []*ingestionLock {
	if buffer.HasClearedSpans() {
		return l[:]
	}
	return l[upperTier : upperTier+1]
}

func (l *ingestionLock) lock() { l.token <- struct{}{} }

func (l *ingestionLock) unlock() { <-l.token }

func (l *ingestionLock) isFlushWaiting() bool { return l.waiterCount.Load() > 0 }

// lockBeforeMerges ends the running merge early. changesKeys reports whether the caller adds or hides rows within its argument.
func (l *ingestionLock) lockBeforeMerges(changesKeys func(rowcodec.Bounds) bool) {
	l.waiterCount.Add(1)
	select {
	case l.flushArrived <- struct{}{}:
	default:
	}
	l.lock()
	l.waiterCount.Add(-1)
	if l.watched.Lower != nil && changesKeys(l.watched) {
		l.isWatchViolated = true
	}
}

// runUnlocked releases the lock during run, and reports whether keys stayed the same.
func (l *ingestionLock) runUnlocked(keys rowcodec.Bounds, run func()) (isUnchanged bool) {
	l.watched, l.isWatchViolated = keys, false
	l.unlock()
	run()
	l.lock()
	l.watched = rowcodec.Bounds{}
	return !l.isWatchViolated
}
