package bulk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

// callAnyNode repeats an idempotent call on one node after another, until it
// succeeds, fails permanently or reaches the request timeout.
func (c *Cluster) callAnyNode(ctx context.Context, call func(context.Context, parakvv1.BulkClient) error) error {
	return c.callAnyNodeWithin(ctx, nodeTimeout, call)
}

func (c *Cluster) callAnyNodeWithin(ctx context.Context, attemptTimeout time.Duration, call func(context.Context, parakvv1.BulkClient) error) error {
	return c.callAnyConnection(ctx, attemptTimeout, func(ctx context.Context, connection *grpc.ClientConn) error {
		return call(ctx, parakvv1.NewBulkClient(connection))
	})
}

func (c *Cluster) callAnyConnection(ctx context.Context, attemptTimeout time.Duration, call func(context.Context, *grpc.ClientConn) error) error {
	ctx, cancel := context.WithTimeout(ctx, c.Client.RequestTimeout)
	defer cancel()
	rejections := adminclient.TLSRejections{}
	for {
		addresses := c.listAddresses()
		address := addresses[0]
		err := c.callNode(ctx, attemptTimeout, address, call)
		if code := status.Code(err); code != codes.Aborted && code != codes.Unavailable && code != codes.DeadlineExceeded &&
			!rejections.RecordIfMinority(address, err, len(addresses)) {
			return convertStatus(err)
		}
		if !c.Pool.ReplaceFailedBackend(ctx, address, c.Client.Endpoints) {
			c.demoteAddress(address)
		}
		if timers.SleepFor(ctx, retryInterval) != nil {
			return fmt.Errorf("%w: address=%s: %s", client.ErrUnavailable, address, status.Convert(err).Message())
		}
	}
}

func (c *Cluster) callNode(ctx context.Context, timeout time.Duration, address string, call func(context.Context, *grpc.ClientConn) error) error {
	connection, err := c.Pool.GetConnection(address)
	if err != nil {
		return err
	}
	ctx, cancel := c.Pool.StartTimeout(ctx, timeout, address)
	defer cancel()
	return call(ctx, connection)
}

func (c *Cluster) listAddresses() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.addresses)
}

// demoteAddress moves a node that did not respond behind the others.
func (c *Cluster) demoteAddress(address string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addresses = append(slices.DeleteFunc(c.addresses, func(other string) bool { return other == address }), address)
}

func convertStatus(err error) error {
	for _, detail := range status.Convert(err).Details() {
		failure, isFailure := detail.(*parakvv1.Error)
		switch {
		case !isFailure:
		case failure.Reason == parakvv1.ErrorReason_ERROR_REASON_HISTORY_EXPIRED:
			return fmt.Errorf("%w: %s", client.ErrHistoryExpired, failure.Message)
		default:
			return errors.New(failure.Message)
		}
	}
	return err
}
