package localcluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

const (
	pollInterval = 50 * time.Millisecond
	readyTimeout = 2 * time.Minute
)

// pendingError says why a condition does not hold yet.
type pendingError struct{ error }

// waitUntil calls check until it returns anything but a pendingError.
func waitUntil(ctx context.Context, timeout time.Duration, check func(context.Context) error) error {
	deadline := time.Now().Add(timeout)
	for {
		err := check(ctx)
		pending, isPending := errors.AsType[pendingError](err)
		if !isPending {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("timeout=%s expired: %w", timeout, pending.error)
		}
		if err := timers.SleepFor(ctx, pollInterval); err != nil {
			return err
		}
	}
}

// countLeasedRanges returns the number of ranges that the nodes serve. The
// error is a pendingError while a node has a process that does not respond.
func (c *Cluster) countLeasedRanges(ctx context.Context, nodes []Node) (int, error) {
	if err := checkProcesses(nodes); err != nil {
		return 0, err
	}
	rangeCount := 0
	for _, status := range c.admin.GetStatuses(ctx, ListAddresses(nodes)) {
		if status.Err != nil {
			return 0, pendingError{status.Err}
		}
		rangeCount += int(status.GetLeasedRangeCount())
	}
	return rangeCount, nil
}

// waitUntilResponsive waits until the nodes respond to Admin calls, which needs no majority.
func (c *Cluster) waitUntilResponsive(ctx context.Context, nodes []Node) error {
	return waitUntil(ctx, readyTimeout, func(ctx context.Context) error {
		_, err := c.countLeasedRanges(ctx, nodes)
		return err
	})
}

// WaitUntilReady waits until every node accepts requests and every range has a
// leaseholder. It initializes a cluster without data, and fails as soon as a
// node has no process.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	members := listMembers(c.nodes)
	if err := c.waitUntilResponsive(ctx, members); err != nil {
		return err
	}
	if err := c.updateState(func(state *clusterState) error { return c.initializeCluster(ctx, state) }); err != nil {
		return err
	}
	return waitUntil(ctx, readyTimeout, func(ctx context.Context) error {
		leasedRangeCount, err := c.countLeasedRanges(ctx, members)
		if err != nil {
			return err
		}
		if err := c.admin.CheckHealth(ctx, ListAddresses(members)); err != nil {
			return pendingError{err}
		}
		description, err := c.Describe(ctx)
		if err != nil {
			return pendingError{err}
		}
		if leasedRangeCount != int(description.RangeCount) {
			return pendingError{fmt.Errorf("leased_range_count=%d, expected range_count=%d", leasedRangeCount, description.RangeCount)}
		}
		return nil
	})
}

func (c *Cluster) initializeCluster(ctx context.Context, state *clusterState) error {
	if state.Initialized {
		return nil
	}
	// An interrupted start may have initialized the nodes without saving the state.
	for _, status := range c.admin.GetStatuses(ctx, ListAddresses(c.nodes)) {
		if status.GetInitialized() {
			state.Initialized = true
			return nil
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	request := &parakvv1.InitializeRequest{
		RangeCount: uint32(state.Options.RangeCount),
		GroupCount: uint32(state.Options.GroupCount),
		NodeCount:  uint32(state.Options.NodeCount),

		HistoryRetentionMicroseconds: uint64(state.Options.HistoryRetention.Microseconds()),
		OutcomeRetentionMicroseconds: uint64(state.Options.OutcomeRetention.Microseconds()),
	}
	go func() {
		result <- c.admin.CallNode(c.nodes[0].Address, func(connection *grpc.ClientConn) error {
			_, err := parakvv1.NewAdminClient(connection).Initialize(ctx, request)
			return err
		})
	}()
	// Initialize waits for every node, so it would never return after a node's exit.
	err := waitUntil(ctx, readyTimeout, func(context.Context) error {
		if err := checkProcesses(c.nodes); err != nil {
			return err
		}
		if len(result) == 0 {
			return pendingError{errors.New("node=1 has not responded")}
		}
		return <-result
	})
	if err != nil {
		return fmt.Errorf("initialize the cluster: %w", err)
	}
	state.Initialized = true
	return nil
}
