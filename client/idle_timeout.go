package client

import (
	"fmt"
	"slices"
	"sync"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// idleState enforces Config.IdleTimeout. A node would count the transfer of a large response as a pause.
type idleState struct {
	mutex sync.Mutex
	timer *time.Timer
	// pausedAt is zero during a call and after the transaction. Otherwise, the timer may read the stepPipeline.
	pausedAt time.Time
	failure  error
}

// chooseNodeIdleTimeout leaves the timeout to idleState where monitorRollbacks can reach the node. A load balancer may
// never choose that node, so it keeps the timeout there, unless the transaction is large or its earlier attempts took as long.
func (p *stepPipeline) chooseNodeIdleTimeout() time.Duration {
	if timeout := p.db.config.IdleTimeout; !p.connection.hasRegisteredAddress() && !p.state.isUpload && time.Since(p.state.firstBeganAt) < timeout {
		return timeout
	}
	return parakvv1.MaxTimeout
}

func (c *connection) hasRegisteredAddress() bool {
	return slices.ContainsFunc(c.identity.Nodes, func(member *parakvv1.NodeAddress) bool {
		return member.NodeId == c.identity.NodeId && member.Address == c.node.address
	})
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
