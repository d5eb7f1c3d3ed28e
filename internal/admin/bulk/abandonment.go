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
	if abandonedAt := client.Timestamp(c.findStateOfLaterRelease(ctx).GetAbandonmentTimestamp()); timestamp < abandonedAt {
		return fmt.Errorf("%w: snapshot_timestamp=%d precedes abandoned_at=%d, when the cluster may have lost commits", client.ErrHistoryExpired, timestamp, abandonedAt)
	}
	return nil
}

// findStateOfLaterRelease returns the state of the first node that responds and runs a release after v0.1.1, or nil.
func (c *Cluster) findStateOfLaterRelease(ctx context.Context) *parakvv1.GetRestoreResponse {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	addresses := c.listAddresses()
	states := make(chan *parakvv1.GetRestoreResponse, len(addresses))
	var group sync.WaitGroup
	for _, address := range addresses {
		group.Go(func() {
			_ = c.callNode(ctx, nodeTimeout, address, func(ctx context.Context, connection *grpc.ClientConn) error {
				state, err := parakvv1.NewBulkClient(connection).GetRestore(ctx, &parakvv1.GetRestoreRequest{})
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
