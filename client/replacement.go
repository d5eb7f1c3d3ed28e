package client

import (
	"context"
	"errors"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// A replacement is dialed quickReplacementCount times without backoff, because a load balancer may choose at random.
const quickReplacementCount = 8

var replacementBackoff = backoff{initial: 50 * time.Millisecond, maximum: time.Second}

// replacementResetDelay is the time without a dial after which the backoff starts again. It exceeds
// unavailableBackoff.maximum and replacementBackoff.maximum, so the retries of one outage never reset it.
const replacementResetDelay = 2 * time.Second

var errReplaced = errors.New("the address has a newer connection")

// runInBackground returns a channel for the result of run.
func (p *pool) runInBackground(c *connection) <-chan error {
	result := make(chan error, 1)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.connections[c] = struct{}{}
	p.goroutines.Go(func() {
		result <- c.run(p)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.connections, c)
	})
	return result
}

// runWithReplacements is run for the current connection of a node, and then for each that replaces it.
func (p *pool) runWithReplacements(ctx context.Context, current *connection) error {
	result := p.runInBackground(current)
	var dialedAt time.Time
	for dialCount := 0; sleepFor(current.ctx, replacementBackoff.computeDelay(max(dialCount-quickReplacementCount, 0))) == nil; {
		needsReplacement := current.node.isEndpoint && (current.hasRefused.Swap(false) || current.isSlow.Load() || current.isDraining.Load() || current.isStalled.Load())
		if !needsReplacement || p.pickFast(p.routes.Load(), current.node) != nil {
			if time.Since(dialedAt) >= replacementResetDelay {
				dialCount = 0
			}
			continue
		}
		dialCount++
		// The endpoint may be a load balancer. If it is not, closing current first would fail its calls again and again.
		candidate, err := p.dialConcurrently(ctx, current.node, current)
		if dialedAt = time.Now(); err != nil {
			continue
		}
		candidateResult := p.runInBackground(candidate)
		if p.addConnection(candidate) != nil {
			candidate.cancel(nil)
		} else {
			current, result = candidate, candidateResult
		}
	}
	return <-result
}

// checkReplacement takes a frame of the candidate.
func (c *connection) checkReplacement(frame *parakvv1.ResponseFrame) error {
	if frame.NodeIsSlow || frame.NodeIsDraining || frame.NodeId == c.identity.NodeId {
		return errors.New("the node is slow, draining or already connected")
	}
	return nil
}

// isCurrent is false before addConnection, and after a replacement.
func (c *connection) isCurrent() bool { return c.node.connection.Load() == c }

// mayCloseAfterReplacement waits for the calls of a draining node, and fails the overdue ones of a slow node over.
func (c *connection) mayCloseAfterReplacement(maxAge time.Duration) bool {
	if c.activeCallCount.Load() == 0 {
		return c.openTransactionCount.Load() == 0
	}
	if !c.isSlow.Load() {
		return false
	}
	mustClose, _ := c.releaseOverdueCalls(maxAge)
	return mustClose
}
