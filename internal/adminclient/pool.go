package adminclient

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/certs"
)

// callTimeout bounds a status call, because a paused node accepts connections
// and never answers.
const callTimeout = 2 * time.Second

// connectParameters replaces gRPC's backoff of 1 s to 2 minutes, so that a
// restarted node is noticed quickly.
var connectParameters = grpc.ConnectParams{
	Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: 200 * time.Millisecond},
	MinConnectTimeout: 5 * time.Second,
}

// Pool holds one connection per node address. The zero value is ready for use.
type Pool struct {
	// Credentials must be set before the first call. Nil is plaintext.
	Credentials *certs.Credentials

	mutex       sync.Mutex
	connections map[string]*grpc.ClientConn
}

// NodeStatus is the result of GetNodeStatus on one node. If Err is set, the
// response is nil and its getters return zero values.
type NodeStatus struct {
	*parakvv1.GetNodeStatusResponse
	Err error
}

// IsDenied reports whether a node refused the certificate or its role, which no retry changes.
func IsDenied(err error) bool {
	code := status.Code(err)
	return code == codes.Unauthenticated || code == codes.PermissionDenied
}

// Close closes every connection.
func (p *Pool) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, connection := range p.connections {
		connection.Close()
	}
	p.connections = nil
}

// GetConnection returns the connection to address. The Pool owns it.
func (p *Pool) GetConnection(address string) (*grpc.ClientConn, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if connection, found := p.connections[address]; found {
		return connection, nil
	}
	connection, err := grpc.NewClient("passthrough:///"+address,
		append(certs.NewDialOptions(p.getTLSConfig), grpc.WithConnectParams(connectParameters), grpc.WithNoProxy())...)
	if err != nil {
		return nil, fmt.Errorf("address=%q: %w", address, err)
	}
	if p.connections == nil {
		p.connections = map[string]*grpc.ClientConn{}
	}
	p.connections[address] = connection
	return connection, nil
}

func (p *Pool) getTLSConfig() *tls.Config {
	if p.Credentials == nil {
		return nil
	}
	return p.Credentials.NewClientConfig()
}

// CallEach runs call concurrently for every address and returns the errors in
// the order of addresses.
func (p *Pool) CallEach(addresses []string, call func(index int, connection *grpc.ClientConn) error) []error {
	failures := make([]error, len(addresses))
	var group sync.WaitGroup
	for index, address := range addresses {
		group.Go(func() {
			connection, err := p.GetConnection(address)
			if err == nil {
				err = call(index, connection)
			}
			if err != nil {
				failures[index] = fmt.Errorf("node at %s: %w", address, err)
			}
		})
	}
	group.Wait()
	return failures
}

// GetStatuses returns the status of each node, in the order of addresses.
func (p *Pool) GetStatuses(ctx context.Context, addresses []string) []NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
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
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return errors.Join(p.CallEach(addresses, func(_ int, connection *grpc.ClientConn) error {
		response, err := healthv1.NewHealthClient(connection).Check(ctx, &healthv1.HealthCheckRequest{})
		if err == nil && response.Status != healthv1.HealthCheckResponse_SERVING {
			return fmt.Errorf("health status=%s, expected SERVING", response.Status)
		}
		return err
	})...)
}

// DescribeCluster returns the first successful answer to GetCluster.
func (p *Pool) DescribeCluster(ctx context.Context, addresses []string) (*parakvv1.GetClusterResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	responses := make(chan *parakvv1.GetClusterResponse, len(addresses))
	failures := p.CallEach(addresses, func(_ int, connection *grpc.ClientConn) error {
		response, err := parakvv1.NewKeyValueClient(connection).GetCluster(ctx, &parakvv1.GetClusterRequest{})
		if err == nil {
			responses <- response
			cancel()
		}
		return err
	})
	if len(responses) == 0 {
		return nil, errors.Join(append([]error{fmt.Errorf("none of %d nodes described the cluster", len(addresses))}, failures...)...)
	}
	return <-responses, nil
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
		failures = append(failures, p.CallEach([]string{address}, func(_ int, connection *grpc.ClientConn) error {
			ctx, cancel := context.WithTimeout(ctx, measurementTimeout)
			defer cancel()
			response, err := parakvv1.NewAdminClient(connection).MeasureConsensus(ctx, request)
			samples = append(samples, response.GetSampleNanoseconds()...)
			return err
		})...)
	}
	if len(samples) == 0 {
		return 0, errors.Join(append(failures, fmt.Errorf("no consensus sample from %d leaseholders", len(leaseholders)))...)
	}
	slices.Sort(samples)
	return time.Duration(samples[len(samples)/2]), nil
}
