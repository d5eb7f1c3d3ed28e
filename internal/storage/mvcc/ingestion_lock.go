package mvcc

import (
	"sync/atomic"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/writebuffer"
)

// ingestionLock serializes the changes of Pebble's tables. A merge holds it from its
// first read to its excise, which would otherwise remove the rows of a flush in between.
// A waiting flush therefore makes the merge end at the next key.
type ingestionLock struct {
	// token is full while the lock is held. Unlike a mutex, it serves its waiters in order.
	token          chan struct{}
	isFlushWaiting atomic.Bool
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

func (l *ingestionLock) lock() { l.token <- struct{}{} }

func (l *ingestionLock) unlock() { <-l.token }

// lockForFlush takes the sorted content of the flush. Flushes do not overlap.
func (l *ingestionLock) lockForFlush(flushed writebuffer.View) {
	l.isFlushWaiting.Store(true)
	select {
	case l.flushArrived <- struct{}{}:
	default:
	}
	l.lock()
	l.isFlushWaiting.Store(false)
	if l.watched.Lower != nil && flushed.OverlapsBounds(l.watched) {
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
