package client

import (
	"fmt"
	"sync"
	"time"
)

// idleState enforces Config.IdleTimeout. A node cannot tell a pause from the transfer
// of a large message, so it applies that timeout only to a connection without heartbeats.
type idleState struct {
	mutex sync.Mutex
	timer *time.Timer
	// pausedAt is zero during a call and after the transaction. Otherwise, the timer may read the stepPipeline.
	pausedAt time.Time
	failure  error
}

// startPause follows each call that leaves the transaction open.
func (p *stepPipeline) startPause() {
	p.idle.mutex.Lock()
	defer p.idle.mutex.Unlock()
	if p.idle.pausedAt = time.Now(); p.idle.timer == nil {
		p.idle.timer = time.AfterFunc(p.db.config.IdleTimeout, p.rollBackIfIdle)
	} else {
		p.idle.timer.Reset(p.db.config.IdleTimeout)
	}
}

// endPause returns an error if the pause has rolled the transaction back.
func (p *stepPipeline) endPause() error {
	p.idle.mutex.Lock()
	defer p.idle.mutex.Unlock()
	if p.idle.pausedAt = (time.Time{}); p.idle.timer != nil {
		p.idle.timer.Stop()
	}
	return p.idle.failure
}

func (p *stepPipeline) rollBackIfIdle() {
	p.idle.mutex.Lock()
	defer p.idle.mutex.Unlock()
	switch timeout := p.db.config.IdleTimeout; {
	case p.idle.pausedAt.IsZero() || time.Since(p.idle.pausedAt) < timeout:
		// The timer fired for an earlier pause.
	case len(p.calls) > 0 && len(p.calls[len(p.calls)-1].done) == 0:
		p.idle.timer.Reset(timeout)
	default:
		p.idle.failure = wrapUnavailable(fmt.Errorf("the transaction was idle for longer than idle_timeout=%v", timeout))
		p.rollBack()
	}
}
