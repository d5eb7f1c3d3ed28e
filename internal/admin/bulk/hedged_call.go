package bulk

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

// hedgeDelay is below the time in which a change feed leaves a silent node.
const hedgeDelay = 300 * time.Millisecond

var errHedgeSucceeded = errors.New("another node has responded")

// callAnyConnectionWithHedges is callAnyConnection for a read that must not wait for a silent node or zone. After each
// hedgeDelay, it also calls twice as many further nodes, once each. The first of those that succeeds is preferred from then on.
func (c *Cluster) callAnyConnectionWithHedges(ctx context.Context, call func(context.Context, *grpc.ClientConn) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var hedges sync.WaitGroup
	defer hedges.Wait()
	defer cancel(nil)
	others := c.listAddresses()[1:]
	rand.Shuffle(len(others), func(left, right int) { others[left], others[right] = others[right], others[left] })
	hedges.Go(func() {
		for count := 2; len(others) > 0 && timers.SleepFor(ctx, hedgeDelay) == nil; count *= 2 {
			for _, address := range others[:min(count, len(others))] {
				hedges.Go(func() {
					if c.callNode(ctx, nodeTimeout, address, call) == nil {
						c.promoteAddress(address)
						cancel(errHedgeSucceeded)
					}
				})
			}
			others = others[min(count, len(others)):]
		}
	})
	err := c.callAnyConnection(ctx, nodeTimeout, call)
	if errors.Is(context.Cause(ctx), errHedgeSucceeded) {
		return nil
	}
	return err
}

func (c *Cluster) promoteAddress(address string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addresses = slices.Insert(slices.DeleteFunc(c.addresses, func(other string) bool { return other == address }), 0, address)
}
