package bulk

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

const restorePollInterval = 250 * time.Millisecond

// GetRestoreState returns the state that the system group has committed.
func (c *Cluster) GetRestoreState(ctx context.Context) (state *parakvv1.GetRestoreResponse, err error) {
	err = c.callAnyNode(ctx, func(ctx context.Context, node parakvv1.BulkClient) (err error) {
		state, err = node.GetRestore(ctx, &parakvv1.GetRestoreRequest{})
		return err
	})
	return state, err
}

// CheckRestoreTarget fails if the cluster with state may have lost rows that a restore has written, but kept the record of its progress.
func CheckRestoreTarget(state *parakvv1.GetRestoreResponse) error {
	if abandonedAt := state.GetAbandonmentTimestamp(); abandonedAt != 0 {
		return fmt.Errorf("a node of this cluster was abandoned at timestamp=%d, so it may lack rows that the restore has written; restore into a new cluster", abandonedAt)
	}
	return nil
}

// FinishRestore opens the cluster if it passes CheckRestoreTarget. The parameters are those of parakvv1.SetRestoreRequest.
func (c *Cluster) FinishRestore(ctx context.Context, restoreID uint64, minClusterTime client.Timestamp, ageTimestamp uint64) error {
	state, err := c.GetStateWithAbandonments(ctx)
	if err := cmp.Or(err, CheckRestoreTarget(state)); err != nil {
		return err
	}
	return c.SendRestoreState(ctx, &parakvv1.SetRestoreRequest{RestoreId: restoreID, MinClusterTime: uint64(minClusterTime), AgeTimestamp: ageTimestamp})
}

// SetRestore closes the cluster for a restore or opens it, and waits until the
// nodes that respond have learned of that. The cluster time advances above minClusterTime.
func (c *Cluster) SetRestore(ctx context.Context, restoreID uint64, isClosed bool, minClusterTime client.Timestamp) error {
	return c.SendRestoreState(ctx, &parakvv1.SetRestoreRequest{RestoreId: restoreID, Closed: isClosed, MinClusterTime: uint64(minClusterTime)})
}

// SendRestoreState is SetRestore for a whole request, whose cluster ID and directory version it sets.
func (c *Cluster) SendRestoreState(ctx context.Context, request *parakvv1.SetRestoreRequest) error {
	return c.setRestoreWithin(ctx, nodeTimeout, request)
}

// CloseForRestore is SetRestore for a cluster that took scanDuration to be found empty. The node
// repeats that scan, which is slow over many deleted rows.
func (c *Cluster) CloseForRestore(ctx context.Context, restoreID uint64, minClusterTime client.Timestamp, scanDuration time.Duration) error {
	return c.setRestoreWithin(ctx, nodeTimeout+2*scanDuration, &parakvv1.SetRestoreRequest{RestoreId: restoreID, Closed: true, MinClusterTime: uint64(minClusterTime)})
}

func (c *Cluster) setRestoreWithin(ctx context.Context, attemptTimeout time.Duration, request *parakvv1.SetRestoreRequest) error {
	if err := c.callAnyNodeWithin(ctx, attemptTimeout, func(ctx context.Context, node parakvv1.BulkClient) error {
		state, err := node.GetRestore(ctx, &parakvv1.GetRestoreRequest{})
		if err != nil {
			return err
		}
		request.ClusterId, request.ObservedDirectoryVersion = c.ID, state.DirectoryVersion
		_, err = node.SetRestore(ctx, request)
		return err
	}); err != nil {
		return err
	}
	var group sync.WaitGroup
	for _, address := range c.listAddresses() {
		group.Go(func() {
			// A node that fails here learns the state from its next heartbeat.
			_ = c.callNode(ctx, nodeTimeout, address, func(ctx context.Context, connection *grpc.ClientConn) error {
				for {
					response, err := parakvv1.NewBulkClient(connection).GetRestore(ctx, &parakvv1.GetRestoreRequest{})
					if err != nil || (response.RestoreId == request.RestoreId) == request.Closed {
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

// RecordRestoreParts adds the finished parts of request to the progress of a restore, and returns the union.
func (c *Cluster) RecordRestoreParts(ctx context.Context, request *parakvv1.RecordRestorePartsRequest) (recordedMask uint64, err error) {
	err = c.callAnyNode(ctx, func(ctx context.Context, node parakvv1.BulkClient) error {
		response, err := node.RecordRestoreParts(ctx, request)
		recordedMask = response.GetFinishedPartMask()
		return err
	})
	return recordedMask, err
}

// AdvanceRestore is Bulk.AdvanceRestore.
func (c *Cluster) AdvanceRestore(ctx context.Context, request *parakvv1.AdvanceRestoreRequest) error {
	return c.callAnyNode(ctx, func(ctx context.Context, node parakvv1.BulkClient) error {
		_, err := node.AdvanceRestore(ctx, request)
		return err
	})
}

// WatchRestore returns a context that ends with cause once another command has opened or closed the cluster, as hasChanged tells.
// The nodes then reject the requests of this one, which the client would retry until its timeout.
func (c *Cluster) WatchRestore(ctx context.Context, cause error, hasChanged func(*parakvv1.GetRestoreResponse) bool) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for timers.SleepFor(ctx, restorePollInterval) == nil {
			if state, _ := c.GetRestoreState(ctx); hasChanged(state) {
				cancel(cause)
			}
		}
	})
	return ctx, func() {
		cancel(nil)
		watcher.Wait()
	}
}
