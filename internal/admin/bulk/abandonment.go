package bulk

import (
	"context"
	"fmt"
	"sync"

	"google.golang.org/grpc"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
)

// CheckNoAbandonment follows the last read at timestamp. A leaseholder refuses a read from before an
// abandonment, but not one of v0.1.1 or earlier.
func (c *Cluster) CheckNoAbandonment(ctx context.Context, timestamp client.Timestamp) error {
	var err error
	state := c.findStateOfLaterRelease(ctx, &parakvv1.GetRestoreRequest{})
	if state == nil {
		// A cached directory can only pass the check, because it may lack the record that lowers the node's time of an abandonment.
		cached := c.findStateOfLaterRelease(ctx, &parakvv1.GetRestoreRequest{AllowsCachedDirectory: true})
		if cached != nil && uint64(timestamp) >= cached.AbandonmentTimestamp {
			return nil
		}
		state, err = c.waitForStateWithAbandonments(ctx)
	}
	if err != nil {
		return fmt.Errorf("check that no node was abandoned after snapshot_timestamp=%d: %w", timestamp, err)
	}
	if abandonedAt := client.Timestamp(state.GetAbandonmentTimestamp()); timestamp < abandonedAt {
		return fmt.Errorf("%w: snapshot_timestamp=%d precedes abandoned_at=%d, when the cluster may have lost commits", client.ErrHistoryExpired, timestamp, abandonedAt)
	}
	return nil
}

// GetStateWithAbandonments is GetRestoreState from a node that reports abandonments, or nil if only nodes of v0.1.1 respond.
func (c *Cluster) GetStateWithAbandonments(ctx context.Context) (*parakvv1.GetRestoreResponse, error) {
	if state := c.findStateOfLaterRelease(ctx, &parakvv1.GetRestoreRequest{}); state != nil {
		return state, nil
	}
	return c.waitForStateWithAbandonments(ctx)
}

// waitForStateWithAbandonments follows a failed findStateOfLaterRelease. Either all nodes run v0.1.1,
// or the system group is unavailable. It waits for the latter.
func (c *Cluster) waitForStateWithAbandonments(ctx context.Context) (*parakvv1.GetRestoreResponse, error) {
	state, err := c.GetRestoreState(ctx)
	if err == nil && state.ClusterTime == 0 {
		state = c.findStateOfLaterRelease(ctx, &parakvv1.GetRestoreRequest{})
	}
	return state, err
}

// findStateOfLaterRelease returns the state of the first node that responds and runs a release after v0.1.1, or nil.
func (c *Cluster) findStateOfLaterRelease(ctx context.Context, request *parakvv1.GetRestoreRequest) *parakvv1.GetRestoreResponse {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	addresses := c.listAddresses()
	states := make(chan *parakvv1.GetRestoreResponse, len(addresses))
	var group sync.WaitGroup
	for _, address := range addresses {
		group.Go(func() {
			_ = c.callNode(ctx, nodeTimeout, address, func(ctx context.Context, connection *grpc.ClientConn) error {
				state, err := parakvv1.NewBulkClient(connection).GetRestore(ctx, request)
				if state.GetClusterTime() != 0 {
					states <- state
					cancel()
				}
				return err
			})
		})
	}
	group.Wait()
	close(states)
	return <-states
}
