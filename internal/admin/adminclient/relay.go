package adminclient

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// relayRoute sends the calls for all addresses except endpoints through one of them.
type relayRoute struct {
	endpoints []string
	selected  string
}

// DescribeMembers is DescribeCluster for a caller that then asks each member. If no member responds at its registered
// address, as where a load balancer is the only route, the responding endpoint relays the pool's later calls to them.
func (p *Pool) DescribeMembers(ctx context.Context, endpoints []string) (*parakvv1.GetClusterResponse, error) {
	cluster, endpoint, err := p.describeFirst(ctx, endpoints)
	if err != nil {
		return nil, err
	}
	addresses := ListAddresses(cluster.Nodes)
	if p.relay.Load() == nil {
		if slices.Contains(addresses, endpoint) {
			return cluster, nil
		}
		if _, err := p.DescribeCluster(ctx, addresses); err == nil {
			return cluster, nil
		}
	}
	p.relay.Store(&relayRoute{endpoints: endpoints, selected: endpoint})
	return cluster, nil
}

// ReplaceFailedRelay is ReplaceFailedBackend for the endpoint that relays the pool's calls. It reports false if none does.
func (p *Pool) ReplaceFailedRelay(ctx context.Context) bool {
	route := p.relay.Load()
	return route != nil && p.ReplaceFailedBackend(ctx, route.selected, []string{route.selected})
}

// ListAddresses returns the registered address of each member.
func ListAddresses(members []*parakvv1.NodeAddress) []string {
	addresses := make([]string, len(members))
	for index, member := range members {
		addresses[index] = member.Address
	}
	return addresses
}

// makeRelayInterceptor applies the pool's relayRoute to the calls on the connection to address.
func (p *Pool) makeRelayInterceptor(address string) grpc.UnaryClientInterceptor {
	return func(ctx context.Context, method string, request, response any, channel *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		route := p.relay.Load()
		if route == nil || slices.Contains(route.endpoints, address) {
			return invoke(ctx, method, request, response, channel, options...)
		}
		relay, err := p.GetConnection(route.selected)
		if err != nil {
			return err
		}
		return relay.Invoke(metadata.AppendToOutgoingContext(ctx, parakvv1.RelayAddressMetadataKey, address), method, request, response, options...)
	}
}
