package bulk

import (
	"context"
	"sync"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

// GetRestoreState returns the state that the system group has committed.
func (c *Cluster) GetRestoreState(ctx context.Context) (state *parakvv1.GetRestoreResponse, err error) {
	err = c.callAnyNode(ctx, func(ctx context.Context, node parakvv1.BulkClient) (err error) {
		state, err = node.GetRestore(ctx, &parakvv1.GetRestoreRequest{})
		return err
	})
	return state, err
}

// SetRestore closes the cluster for a restore or opens it, and waits until the
// nodes that respond have learned of that. The cluster time advances above minClusterTime.
func (c *Cluster) SetRestore(ctx context.Context, restoreID uint64, isClosed bool, minClusterTime client.Timestamp) error {
	if err := c.callAnyNode(ctx, func(ctx context.Context, node parakvv1.BulkClient) error {
		_, err := node.SetRestore(ctx, &parakvv1.SetRestoreRequest{RestoreId: restoreID, Closed: isClosed, ClusterId: c.ID, MinClusterTime: uint64(minClusterTime)})
		return err
	}); err != nil {
		return err
	}
	var group sync.WaitGroup
	for _, address := range c.listAddresses() {
		group.Go(func() {
			// A node that fails here learns the state from its next heartbeat.
			_ = c.callNode(ctx, address, func(ctx context.Context, node parakvv1.BulkClient) error {
				for {
					response, err := node.GetRestore(ctx, &parakvv1.GetRestoreRequest{})
					if err != nil || (response.RestoreId == restoreID) == isClosed {
						return err
					}
					if err := timers.SleepFor(ctx, retryInterval/5); err != nil {
						return err
					}
				}
			})
		})
	}
	group.Wait()
	return nil
}
