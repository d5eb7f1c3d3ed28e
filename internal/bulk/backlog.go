package bulk

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

const (
	backlogPollInterval = 100 * time.Millisecond
	backlogWarningDelay = 5 * time.Second
)

// backlogMonitor pauses a job's writes while any node's store is behind. Latency
// shows that too late: a store accepts rows at full speed until its buffers are
// full, and then blocks the event loops. A follower's backlog never shows at all.
type backlogMonitor struct {
	behindNodeCount atomic.Int32
	stopPolls       context.CancelFunc
	polls           sync.WaitGroup
}

func startBacklogMonitor(ctx context.Context, cluster *Cluster) *backlogMonitor {
	m := &backlogMonitor{}
	ctx, m.stopPolls = context.WithCancel(ctx)
	for _, address := range cluster.listAddresses() {
		m.polls.Go(func() { m.pollNode(ctx, cluster, address) })
	}
	return m
}

func (m *backlogMonitor) stopMonitor() {
	m.stopPolls()
	m.polls.Wait()
}

func (m *backlogMonitor) pollNode(ctx context.Context, cluster *Cluster, address string) {
	// A node that does not answer has no backlog, since the others serve without it.
	pollBacklog := func() (hasBacklog bool) {
		if sleepFor(ctx, backlogPollInterval) == nil {
			_ = cluster.callNode(ctx, address, func(ctx context.Context, node parakvv1.BulkClient) error {
				response, err := node.GetBacklog(ctx, &parakvv1.GetBacklogRequest{})
				hasBacklog = response.GetHasBacklog()
				return err
			})
		}
		return hasBacklog
	}
	for ctx.Err() == nil {
		if !pollBacklog() {
			continue
		}
		m.behindNodeCount.Add(1)
		for pollCount := 1; pollBacklog(); pollCount++ {
			if pollCount == int(backlogWarningDelay/backlogPollInterval) {
				cluster.reportWarning(fmt.Errorf("writes are paused until the node at address=%s has caught up with its flushes and compactions", address))
			}
		}
		m.behindNodeCount.Add(-1)
	}
}

func (m *backlogMonitor) waitUntilCaughtUp(ctx context.Context) error {
	for m.behindNodeCount.Load() > 0 {
		if err := sleepFor(ctx, backlogPollInterval/2); err != nil {
			return err
		}
	}
	return nil
}
