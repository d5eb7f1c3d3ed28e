package adminclient

import (
	"context"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// BindCluster makes the nodes of other clusters reject the pool's later calls, because
// an address may pass to one of them. It fails if the pool is bound to another cluster.
func (p *Pool) BindCluster(clusterID uint64) error {
	p.clusterID.CompareAndSwap(0, clusterID)
	if expected := p.clusterID.Load(); clusterID != expected {
		return fmt.Errorf("an endpoint is in cluster_id=%016x, expected cluster_id=%016x", clusterID, expected)
	}
	return nil
}

// fetchCluster binds the pool to the cluster of connection.
func (p *Pool) fetchCluster(ctx context.Context, connection *grpc.ClientConn) (*parakvv1.GetClusterResponse, error) {
	response, err := parakvv1.NewKeyValueClient(connection).GetCluster(ctx, &parakvv1.GetClusterRequest{})
	if status.Code(err) == codes.Aborted {
		// KeyValue gives a starting node a definite code. The administrative services use UNAVAILABLE.
		return nil, status.Error(codes.Unavailable, status.Convert(err).Message())
	} else if err != nil {
		return nil, err
	}
	return response, p.BindCluster(response.ClusterId)
}

// attachClusterID omits GetCluster and SampleNode, whose callers check and report the ID in the response.
func (p *Pool) attachClusterID(
	ctx context.Context, method string, request, response any, channel *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	if clusterID := p.clusterID.Load(); clusterID != 0 && method != parakvv1.KeyValue_GetCluster_FullMethodName && method != parakvv1.Monitoring_SampleNode_FullMethodName {
		ctx = metadata.AppendToOutgoingContext(ctx, parakvv1.ClusterIDMetadataKey, parakvv1.FormatClusterID(clusterID))
	}
	return invoke(ctx, method, request, response, channel, options...)
}
