package clusterstatus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
)

// callTimeout bounds a call beyond its window, because a paused node accepts
// connections and never responds.
const callTimeout = 2 * time.Second

var errNodesUnreachable = errors.New("no node of the cluster is reachable at its registered address")

var allowLargeResponse = grpc.MaxCallRecvMsgSize(parakvv1.MaxMessageBytes)

// nodeSample is the response of one node. response is nil if err is set.
type nodeSample struct {
	member   *parakvv1.NodeAddress
	response *parakvv1.SampleNodeResponse
	err      error
}

// Collect observes every node of the cluster for window. If no endpoint is in a
// cluster, it reports the endpoints themselves. It fails if no endpoint or
// no node responds, or if window is out of range.
func Collect(ctx context.Context, pool *adminclient.Pool, endpoints []string, window time.Duration) (*Report, error) {
	report, err := collectReport(ctx, pool, endpoints, window, pool.DescribeCluster)
	if err != nil {
		return nil, err
	}
	return report, nil
}

// CollectForDisplay is Collect, but also reaches the nodes through a load balancer. If only an endpoint responds, it returns a report without groups.
func CollectForDisplay(ctx context.Context, pool *adminclient.Pool, endpoints []string, window time.Duration) (*Report, error) {
	report, err := collectReport(ctx, pool, endpoints, window, pool.DescribeMembers)
	if errors.Is(err, errNodesUnreachable) {
		report.Problems = append(report.Problems, err.Error()+", so the state of the ranges is unknown")
		return report, nil
	}
	return report, err
}

// collectReport returns the nodes' part of the report with errNodesUnreachable.
func collectReport(ctx context.Context, pool *adminclient.Pool, endpoints []string, window time.Duration,
	describeCluster func(context.Context, []string) (*parakvv1.GetClusterResponse, error),
) (*Report, error) {
	if window < 0 || window > MaxWindow {
		return nil, fmt.Errorf("window=%v must be between 0 and %v", window, MaxWindow)
	}
	cluster, describeErr := describeCluster(ctx, endpoints)
	members := cluster.GetNodes()
	if describeErr != nil {
		for _, endpoint := range endpoints {
			members = append(members, &parakvv1.NodeAddress{Address: endpoint})
		}
	}
	cluster, samples := sampleLatestMembers(ctx, pool, cluster, members, window)
	report := buildReport(cluster, samples, window)
	if !report.Initialized {
		if report.ReachableNodeCount == 0 {
			return nil, describeErr
		}
		report.Problems = append(report.Problems, describeWaitingEndpoints(samples))
		return &report.Report, nil
	}
	var addresses []string
	for _, sample := range listUpSamplesByVersion(cluster, samples) {
		addresses = append(addresses, sample.member.Address)
	}
	if len(addresses) == 0 {
		return &report.Report, errNodesUnreachable
	}
	groups, err := listGroups(ctx, pool, addresses)
	if err != nil {
		return nil, err
	}
	report.IsStandby = report.isRestoring && checkReplayStage(ctx, pool, addresses[0])
	report.addGroups(groups)
	return &report.Report, nil
}

// checkReplayStage reports whether the node at address confirms that the cluster replays a continuous backup.
func checkReplayStage(ctx context.Context, pool *adminclient.Pool, address string) bool {
	ctx, cancel := pool.StartTimeout(ctx, callTimeout, address)
	defer cancel()
	var state *parakvv1.GetRestoreResponse
	err := pool.CallNode(address, func(connection *grpc.ClientConn) (err error) {
		state, err = parakvv1.NewBulkClient(connection).GetRestore(ctx, &parakvv1.GetRestoreRequest{})
		return err
	})
	return err == nil && state.RestoreId != 0 && state.RestoredThrough == parakvv1.UnfinishedReplay
}

// describeWaitingEndpoints advises no second cluster where an endpoint knows of one.
func describeWaitingEndpoints(samples []nodeSample) string {
	for _, sample := range samples {
		if clusterID := sample.response.GetStatus().GetClusterId(); clusterID != 0 {
			return fmt.Sprintf("the endpoints are starting, or wait to join cluster %016x; start its other nodes, or pass one as an endpoint", clusterID)
		}
	}
	return "no endpoint is in a cluster; start the nodes of an existing one, or create one with 'parakv init'"
}

// sampleLatestMembers samples members. It starts again if one of them has a later directory with
// other nodes, because the endpoint that described cluster may have been absent for long.
func sampleLatestMembers(ctx context.Context, pool *adminclient.Pool, cluster *parakvv1.GetClusterResponse, members []*parakvv1.NodeAddress, window time.Duration,
) (*parakvv1.GetClusterResponse, []nodeSample) {
	for version := uint64(0); ; {
		samples := sampleNodes(ctx, pool, members, window)
		up := listUpSamplesByVersion(cluster, samples)
		if index := slices.IndexFunc(up, func(sample nodeSample) bool { return sample.member.NodeId == cluster.NodeId }); index >= 0 {
			version = max(version, up[index].response.DirectoryVersion)
		}
		if len(up) == 0 || up[0].response.DirectoryVersion <= version {
			return cluster, samples
		}
		latest, err := pool.DescribeCluster(ctx, []string{up[0].member.Address})
		if err != nil {
			return cluster, samples
		}
		if slices.EqualFunc(latest.Nodes, members, func(left, right *parakvv1.NodeAddress) bool { return proto.Equal(left, right) }) {
			return latest, samples
		}
		cluster, members, version = latest, latest.Nodes, up[0].response.DirectoryVersion
	}
}

// listUpSamplesByVersion returns the samples of the nodes that are up, from the latest directory to the earliest.
func listUpSamplesByVersion(cluster *parakvv1.GetClusterResponse, samples []nodeSample) []nodeSample {
	up := slices.DeleteFunc(slices.Clone(samples), func(sample nodeSample) bool { return cluster == nil || !sample.isFromMember(cluster.ClusterId) })
	slices.SortStableFunc(up, func(left, right nodeSample) int {
		return cmp.Compare(right.response.DirectoryVersion, left.response.DirectoryVersion)
	})
	return up
}

func (s nodeSample) isFromMember(clusterID uint64) bool {
	status := s.response.GetStatus()
	return status.GetInitialized() && status.ClusterId == clusterID && status.NodeId == s.member.NodeId
}

func sampleNodes(ctx context.Context, pool *adminclient.Pool, members []*parakvv1.NodeAddress, window time.Duration) []nodeSample {
	ctx, cancel := pool.StartTimeout(ctx, window+callTimeout, adminclient.ListAddresses(members)...)
	defer cancel()
	samples := make([]nodeSample, len(members))
	request := &parakvv1.SampleNodeRequest{WindowMicroseconds: uint64(window.Microseconds())}
	for index, err := range pool.CallEach(adminclient.ListAddresses(members), func(index int, connection *grpc.ClientConn) (err error) {
		samples[index].response, err = parakvv1.NewMonitoringClient(connection).SampleNode(ctx, request, allowLargeResponse)
		return err
	}) {
		samples[index].member, samples[index].err = members[index], err
	}
	return samples
}

// callFirst calls the addresses in turn, each for at most timeout, until one succeeds.
func callFirst[Response any](ctx context.Context, pool *adminclient.Pool, addresses []string, timeout time.Duration,
	call func(context.Context, parakvv1.MonitoringClient) (*Response, error),
) (response *Response, err error) {
	err = errNodesUnreachable
	for _, address := range addresses {
		err = pool.CallNode(address, func(connection *grpc.ClientConn) (err error) {
			ctx, cancel := pool.StartTimeout(ctx, timeout, address)
			defer cancel()
			response, err = call(ctx, parakvv1.NewMonitoringClient(connection))
			return err
		})
		if err == nil {
			break
		}
	}
	return response, err
}

func listGroups(ctx context.Context, pool *adminclient.Pool, addresses []string) ([]*parakvv1.GroupDescription, error) {
	response, err := callFirst(ctx, pool, addresses, callTimeout, func(ctx context.Context, node parakvv1.MonitoringClient) (*parakvv1.ListGroupsResponse, error) {
		return node.ListGroups(ctx, &parakvv1.ListGroupsRequest{}, allowLargeResponse)
	})
	return response.GetGroups(), err
}
