package adminclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

const (
	// maxProbeCount per endpoint allows for a load balancer that chooses at random.
	maxProbeCount = 10
	probeInterval = callTimeout / maxProbeCount
)

// backendRank orders the nodes behind an endpoint from the least to the most useful.
type backendRank int

const (
	backendFailed backendRank = iota
	// backendNotServing describes its cluster, but is isolated from its peers or draining.
	backendNotServing
	backendServing
)

// backendSelection is the state of SelectBackend for one endpoint.
type backendSelection struct {
	pool     *Pool
	endpoint string
	// bestRank is that of the endpoint's connection in the pool, and is guarded by pool.mutex.
	bestRank backendRank
}

// SelectBackend gives the pool a connection to a serving node behind one of endpoints, or else to a responding one. Each
// endpoint may be a load balancer or a host name with a failed node. It leaves the report of a failure to the next call.
func (p *Pool) SelectBackend(ctx context.Context, endpoints []string) {
	ctx, cancel := p.StartTimeout(ctx, callTimeout, endpoints...)
	defer cancel()
	var group sync.WaitGroup
	for _, endpoint := range endpoints {
		selection := &backendSelection{pool: p, endpoint: endpoint}
		group.Go(func() {
			for probeIndex := 0; probeIndex < maxProbeCount && ctx.Err() == nil; probeIndex++ {
				finished := make(chan struct{})
				group.Go(func() {
					defer close(finished)
					if selection.probeBackend(ctx, probeIndex) == backendServing {
						cancel()
					}
				})
				select {
				case <-finished:
				case <-time.After(probeInterval):
				}
			}
		})
	}
	group.Wait()
}

// ReplaceFailedBackend repeats SelectBackend after a call to address has failed, if that is one of endpoints.
// It reports whether address has another connection, on which the caller should repeat the call.
func (p *Pool) ReplaceFailedBackend(ctx context.Context, address string, endpoints []string) bool {
	failed := p.findConnection(address)
	if slices.Contains(endpoints, address) {
		p.SelectBackend(ctx, endpoints)
	}
	return p.findConnection(address) != failed
}

// findConnection returns nil if the pool has no connection to address.
func (p *Pool) findConnection(address string) *grpc.ClientConn {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.connections[address]
}

// probeBackend ranks one connection, which becomes that of the endpoint if it is the best so far. The first
// probe uses the current connection, so repeated selections during an outage do not accumulate connections.
func (s *backendSelection) probeBackend(ctx context.Context, probeIndex int) backendRank {
	p := s.pool
	connection := p.findConnection(s.endpoint)
	isNew := connection == nil || probeIndex > 0
	if isNew {
		var err error
		if connection, err = p.createConnection(s.endpoint, probeIndex); err != nil {
			return backendFailed
		}
	}
	rank := rankBackend(ctx, connection)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if rank > s.bestRank {
		s.bestRank = rank
		p.storeConnection(s.endpoint, connection)
	} else if isNew {
		connection.Close()
	}
	return rank
}

func rankBackend(ctx context.Context, connection *grpc.ClientConn) backendRank {
	if _, err := parakvv1.NewKeyValueClient(connection).GetCluster(ctx, &parakvv1.GetClusterRequest{}); err != nil {
		return backendFailed
	}
	response, err := healthv1.NewHealthClient(connection).Check(ctx, &healthv1.HealthCheckRequest{Service: parakvv1.KeyValue_ServiceDesc.ServiceName})
	if err != nil || response.Status != healthv1.HealthCheckResponse_SERVING {
		return backendNotServing
	}
	return backendServing
}
