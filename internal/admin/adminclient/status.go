package adminclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// NodeStatus is the result of GetNodeStatus on one node. If Err is set, the
// response is nil and its getters return zero values.
type NodeStatus struct {
	*parakvv1.GetNodeStatusResponse
	Err error
}

// GetStatuses returns the status of each node, in the order of addresses.
func (p *Pool) GetStatuses(ctx context.Context, addresses []string) []NodeStatus {
	ctx, cancel := p.StartTimeout(ctx, callTimeout, addresses...)
	defer cancel()
	statuses := make([]NodeStatus, len(addresses))
	for index, err := range p.CallEach(addresses, func(index int, connection *grpc.ClientConn) (err error) {
		statuses[index].GetNodeStatusResponse, err = parakvv1.NewAdminClient(connection).GetNodeStatus(ctx, &parakvv1.GetNodeStatusRequest{})
		return err
	}) {
		statuses[index].Err = err
	}
	return statuses
}

// CheckHealth returns an error unless every node accepts client requests.
func (p *Pool) CheckHealth(ctx context.Context, addresses []string) error {
	ctx, cancel := p.StartTimeout(ctx, callTimeout, addresses...)
	defer cancel()
	return errors.Join(p.CallEach(addresses, func(_ int, connection *grpc.ClientConn) error {
		response, err := healthv1.NewHealthClient(connection).Check(ctx, &healthv1.HealthCheckRequest{})
		if err == nil && response.Status != healthv1.HealthCheckResponse_SERVING {
			return fmt.Errorf("health status=%s, expected SERVING", response.Status)
		}
		return err
	})...)
}

// DescribeCluster returns the first successful response to GetCluster, and binds the pool to that cluster.
func (p *Pool) DescribeCluster(ctx context.Context, addresses []string) (*parakvv1.GetClusterResponse, error) {
	cluster, _, err := p.describeFirst(ctx, addresses)
	return cluster, err
}

// describeFirst is DescribeCluster, and also returns the address that responded.
func (p *Pool) describeFirst(ctx context.Context, addresses []string) (cluster *parakvv1.GetClusterResponse, address string, err error) {
	ctx, cancel := p.StartTimeout(ctx, callTimeout, addresses...)
	defer cancel()
	var recordFirst sync.Once
	failures := p.CallEach(addresses, func(index int, connection *grpc.ClientConn) error {
		response, err := p.fetchCluster(ctx, connection)
		if err == nil {
			recordFirst.Do(func() { cluster, address = response, addresses[index] })
			cancel()
		}
		return err
	})
	if cluster == nil {
		return nil, "", errors.Join(append([]error{fmt.Errorf("none of %d nodes described the cluster", len(addresses))}, failures...)...)
	}
	return cluster, address, nil
}

// MeasureConsensus returns the median time from a leader's proposal to its
// commit, over about sampleCount samples from all reachable leaseholders. It
// measures one node at a time, so that the cluster stays idle.
func (p *Pool) MeasureConsensus(ctx context.Context, addresses []string, sampleCount int) (time.Duration, error) {
	const measurementTimeout, minSamplesPerNode = 10 * time.Second, 3
	var leaseholders []string
	for index, status := range p.GetStatuses(ctx, addresses) {
		if status.GetLeasedGroupCount() > 0 {
			leaseholders = append(leaseholders, addresses[index])
		}
	}
	var samples []uint64
	var failures []error
	for _, address := range leaseholders {
		request := &parakvv1.MeasureConsensusRequest{SampleCount: uint32(max(minSamplesPerNode, sampleCount/len(leaseholders)))}
		failures = append(failures, p.CallNode(address, func(connection *grpc.ClientConn) error {
			ctx, cancel := context.WithTimeout(ctx, measurementTimeout)
			defer cancel()
			response, err := parakvv1.NewAdminClient(connection).MeasureConsensus(ctx, request)
			samples = append(samples, response.GetSampleNanoseconds()...)
			return err
		}))
	}
	if len(samples) == 0 {
		return 0, errors.Join(append(failures, fmt.Errorf("no consensus sample from %d leaseholders", len(leaseholders)))...)
	}
	slices.Sort(samples)
	return time.Duration(samples[len(samples)/2]), nil
}
