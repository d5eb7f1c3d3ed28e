package transport

import (
	"sync"
	"time"
)

// timer is a one-shot timer that any goroutine may set or close.
type timer interface {
	// set replaces the pending expiration. A delay below zero counts as zero.
	set(delay time.Duration)
	// run calls expire after each expiration, and possibly more often, until close.
	run(expire func())
	close()
}

// runtimeTimer is the portable timer.
type runtimeTimer struct {
	timer     *time.Timer
	closed    chan struct{}
	closeOnce sync.Once
}

func newRuntimeTimer() timer {
	return &runtimeTimer{timer: time.NewTimer(0), closed: make(chan struct{})}
}

func (t *runtimeTimer) set(delay time.Duration) { t.timer.Reset(delay) }

func (t *runtimeTimer) run(expire func()) {
	for {
		select {
		case <-t.timer.C:
			expire()
		case <-t.closed:
			return
		}
	}
}

func (t *runtimeTimer) close() { t.closeOnce.Do(func() { close(t.closed) }) }
