package adminclient

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// ErrMayBeRetried reports that the client of a transaction does not get CANCELED.
var ErrMayBeRetried = errors.New("the client is not told of the cancellation")

// CancelAtCoordinator asks the node that encodedID names to abort that transaction. Only KeyValue.GetOutcome tells
// whether it aborted. The error wraps ErrMayBeRetried if that node no longer runs the transaction, or is unreachable.
// Another member must then accept the call, because GetOutcome also aborts, without the admin role or an audit record.
func (p *Pool) CancelAtCoordinator(ctx context.Context, members []*parakvv1.NodeAddress, encodedID []byte) error {
	nodeID := parakvv1.ReadNodeID(encodedID)
	cause := fmt.Errorf("coordinator_node_id=%d has left the cluster", nodeID)
	if index := slices.IndexFunc(members, func(member *parakvv1.NodeAddress) bool { return member.NodeId == nodeID }); index >= 0 {
		response, err := p.cancelAtNode(ctx, members[index].Address, encodedID)
		switch {
		case response.GetMayBeRetried():
			return fmt.Errorf("%w, because the transaction had already ended", ErrMayBeRetried)
		case err == nil:
			return nil
		}
		cause = fmt.Errorf("cancel at coordinator_node_id=%d: %w", nodeID, err)
		// Only a node adds details to a status.
		if IsDenied(err) || len(status.Convert(err).Details()) > 0 {
			return cause
		}
	}
	failures := []error{cause}
	for _, member := range members {
		if member.NodeId == nodeID {
			continue
		}
		_, err := p.cancelAtNode(ctx, member.Address, encodedID)
		if err == nil {
			return fmt.Errorf("%w, and if its coordinator is running, the locks stay until they block a request: %w", ErrMayBeRetried, cause)
		}
		failures = append(failures[:1], err)
	}
	return errors.Join(failures...)
}

func (p *Pool) cancelAtNode(ctx context.Context, address string, encodedID []byte) (response *parakvv1.CancelTransactionResponse, err error) {
	ctx, cancel := p.StartTimeout(ctx, callTimeout, address)
	defer cancel()
	err = p.CallNode(address, func(connection *grpc.ClientConn) error {
		response, err = parakvv1.NewTransactionsClient(connection).CancelTransaction(ctx, &parakvv1.CancelTransactionRequest{TransactionId: encodedID})
		return err
	})
	return response, err
}
