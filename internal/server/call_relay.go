package server

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// A load balancer reaches no chosen node, but `status` and similar commands need each node's response. So a
// node repeats a call with parakvv1.RelayAddressMetadataKey at that member. It has checked the caller's role
// for the method by then. The repeated call has no metadata of the caller, so it is not relayed again.

// relayedMethods has the constructor of the response of each method that may be relayed.
var relayedMethods = map[string]func() any{
	parakvv1.KeyValue_GetCluster_FullMethodName:            newResponse[parakvv1.GetClusterResponse],
	parakvv1.Monitoring_SampleNode_FullMethodName:          newResponse[parakvv1.SampleNodeResponse],
	parakvv1.Monitoring_ListGroups_FullMethodName:          newResponse[parakvv1.ListGroupsResponse],
	parakvv1.Monitoring_InspectTransaction_FullMethodName:  newResponse[parakvv1.InspectTransactionResponse],
	parakvv1.Monitoring_ListLocks_FullMethodName:           newResponse[parakvv1.ListLocksResponse],
	parakvv1.Tracing_ListSlowTransactions_FullMethodName:   newResponse[parakvv1.ListSlowTransactionsResponse],
	parakvv1.Transactions_ListTransactions_FullMethodName:  newResponse[parakvv1.ListTransactionsResponse],
	parakvv1.Transactions_CancelTransaction_FullMethodName: newResponse[parakvv1.CancelTransactionResponse],
}

func newResponse[Response any]() any { return new(Response) }

// callRelay has the connections to the other nodes.
type callRelay struct {
	server *Server
	pool   *adminclient.Pool
}

// interceptCall is a grpc.UnaryServerInterceptor.
func (r callRelay) interceptCall(ctx context.Context, request any, call *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	addresses := metadata.ValueFromIncomingContext(ctx, parakvv1.RelayAddressMetadataKey)
	if len(addresses) == 0 {
		return handler(ctx, request)
	}
	createResponse := relayedMethods[call.FullMethod]
	if createResponse == nil {
		return nil, status.Errorf(codes.InvalidArgument, "method=%s does not accept the metadata %s", call.FullMethod, parakvv1.RelayAddressMetadataKey)
	}
	connection, err := r.getMemberConnection(addresses[0])
	if err != nil {
		return nil, err
	}
	response := createResponse()
	return response, connection.Invoke(ctx, call.FullMethod, request, response, grpc.MaxCallRecvMsgSize(parakvv1.MaxMessageBytes))
}

// getMemberConnection refuses any address that the directory does not have, so no caller chooses where the node connects.
func (r callRelay) getMemberConnection(address string) (*grpc.ClientConn, error) {
	d, err := r.server.getDriver()
	if err != nil {
		return nil, err
	}
	layout := d.node.GetDirectory()
	if !slices.ContainsFunc(layout.Nodes, func(member directory.Node) bool { return member.HasAddress() && member.Address == address }) {
		return nil, status.Errorf(codes.InvalidArgument, "%s=%.256q is not the address of a member that node %d knows", parakvv1.RelayAddressMetadataKey, address, d.node.GetID())
	}
	if err := r.pool.BindCluster(layout.ClusterID); err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return r.pool.GetConnection(address)
}
