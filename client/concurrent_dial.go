package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/network/tcpdial"
)

// dialConcurrently is dialNode with further dials after growing multiples of Config.SilenceTimeout, because a load balancer may
// have chosen a paused node. It returns the first connection. It fails once the first dial fails or replaced ends.
func (p *pool) dialConcurrently(ctx context.Context, node *node, replaced *connection) (*connection, error) {
	if p.config.dialOverride == nil {
		tcpdial.WaitForNames(ctx, p.config.resolver, node.address)
	}
	pendingCtx, cancelPending := context.WithCancel(ctx)
	if replaced != nil {
		defer context.AfterFunc(replaced.ctx, cancelPending)()
	}
	var selected atomic.Pointer[connection]
	dialCandidate := func() error {
		ctx, cancel := context.WithCancel(ctx)
		detach := context.AfterFunc(pendingCtx, cancel)
		candidate, err := p.dialNode(ctx, node, replaced)
		if detach() && err == nil && selected.CompareAndSwap(nil, candidate) {
			context.AfterFunc(candidate.ctx, cancel)
			cancelPending()
			return nil
		}
		if cancel(); err != nil {
			return err
		}
		candidate.channel.Close()
		return ctx.Err()
	}
	var dials sync.WaitGroup
	dials.Go(func() {
		// A client makes one further dial per SilenceTimeout at first, however many endpoints it has. Otherwise clients
		// that connect together would slow the nodes' handshakes until each had repeated them many times.
		delay := p.config.SilenceTimeout
		if replaced == nil {
			delay *= time.Duration(len(p.config.Endpoints))
		}
		for ; node.isEndpoint && waitForTick(pendingCtx, delay) == nil; delay *= 2 {
			// Further handshakes would only add to the load of nodes that respond late.
			if (replaced != nil || !p.hasResponsiveNode()) && !p.hasLateNode() {
				dials.Go(func() { _ = dialCandidate() })
			}
		}
	})
	err := dialCandidate()
	cancelPending()
	dials.Wait()
	if connection := selected.Load(); connection != nil {
		return connection, nil
	}
	return nil, err
}
