package adminclient

import (
	"context"
	"sync"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

const (
	// maxProbeCount per endpoint allows for a load balancer that chooses at random.
	maxProbeCount = 10
	probeInterval = callTimeout / maxProbeCount
)

// SelectBackend gives the pool a connection to a responding node behind one of endpoints, each of which may be
// a load balancer or a host name with a failed node. It leaves the report of a failure to the next call.
func (p *Pool) SelectBackend(ctx context.Context, endpoints []string) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, endpoint := range endpoints {
		group.Go(func() {
			for probeIndex := 0; probeIndex < maxProbeCount && ctx.Err() == nil; probeIndex++ {
				finished := make(chan struct{})
				group.Go(func() {
					defer close(finished)
					if p.probeBackend(ctx, endpoint, probeIndex) == nil {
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

// probeBackend opens a new connection, which becomes that of endpoint if its node describes a cluster.
func (p *Pool) probeBackend(ctx context.Context, endpoint string, addressIndex int) error {
	connection, err := p.createConnection(endpoint, addressIndex)
	if err != nil {
		return err
	}
	if _, err := parakvv1.NewKeyValueClient(connection).GetCluster(ctx, &parakvv1.GetClusterRequest{}); err != nil {
		connection.Close()
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.storeConnection(endpoint, connection)
	return nil
}
