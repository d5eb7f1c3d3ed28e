package client

import (
	"context"
	"runtime"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// saturateProcess leaves one processor, which busy goroutines share until the test ends.
func saturateProcess(t *testing.T) {
	previousCount := runtime.GOMAXPROCS(1)
	t.Cleanup(func() { runtime.GOMAXPROCS(previousCount) })
	for range 10 {
		go func(ctx context.Context) {
			for ctx.Err() == nil {
			}
		}(t.Context())
	}
}

// passRunQueue waits as a message does that several goroutines of gRPC hand on.
func passRunQueue() {
	for range 5 {
		runtime.Gosched()
	}
}

func TestRunQueueOfABusyProcessIsNoSilence(t *testing.T) {
	saturateProcess(t)
	p := &pool{config: &Config{SilenceTimeout: 16 * time.Millisecond}}
	p.routes.Store(&routeTable{})
	c := &connection{node: &node{}, stream: grpcStream{}, senderWakeup: make(chan struct{}, 1)}
	c.ctx, c.cancel = context.WithCancelCause(t.Context())
	c.node.connection.Store(c)
	c.activeCallCount.Store(1)
	t.Run("handshake", func(t *testing.T) {
		testcheck.RequireNoError(t, c.runHandshakeStep(p, func(context.Context) error {
			passRunQueue()
			return nil
		}))
	})
	t.Run("ping", func(t *testing.T) {
		go func() {
			<-c.senderWakeup
			c.takeFrame()
			passRunQueue()
			c.cancel(nil)
		}()
		// As in run, the first cause counts. The monitor's select may choose further ticks after the cancellation.
		c.cancel(c.monitorSilence(p))
		requireErrorIs(t, context.Cause(c.ctx), context.Canceled)
	})
}
