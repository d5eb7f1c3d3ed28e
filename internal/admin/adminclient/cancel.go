package adminclient

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// CancelAtCoordinator asks the node that encodedID names to abort that transaction. Only KeyValue.GetOutcome
// tells whether it aborted. A node that has left the cluster has no transactions, so that is no error.
func (p *Pool) CancelAtCoordinator(ctx context.Context, members []*parakvv1.NodeAddress, encodedID []byte) error {
	nodeID := parakvv1.ReadNodeID(encodedID)
	index := slices.IndexFunc(members, func(member *parakvv1.NodeAddress) bool { return member.NodeId == nodeID })
	if index < 0 {
		return nil
	}
	ctx, cancel := p.StartTimeout(ctx, callTimeout, members[index].Address)
	defer cancel()
	err := p.CallNode(members[index].Address, func(connection *grpc.ClientConn) error {
		_, err := parakvv1.NewTransactionsClient(connection).CancelTransaction(ctx, &parakvv1.CancelTransactionRequest{TransactionId: encodedID})
		return err
	})
	if err != nil {
		return fmt.Errorf("cancel at coordinator_node_id=%d: %w", nodeID, err)
	}
	return nil
}
