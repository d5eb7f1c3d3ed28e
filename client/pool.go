package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// pool holds the known nodes and chooses one for each request.
type pool struct {
	config     *Config
	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
	routes     atomic.Pointer[routeTable]
	// lateResponseAt is when a node last took most of Config.SilenceTimeout, or more, for a ping or a handshake.
	lateResponseAt atomic.Pointer[time.Time]

	zoneReturn  zoneReturn
	failedNodes failedNodeList

	mutex sync.Mutex
	nodes map[string]*node
	// connections includes those that were replaced and still run.
	connections map[*connection]struct{}
	// cluster is the latest description. Its ClusterId never changes once hasConnected is set.
	cluster                   *parakvv1.GetClusterResponse
	hasConnected              bool
	lastFailure               error
	preferredSet, fallbackSet coordinatorSet
}

// routeTable is an immutable view of the nodes.
type routeTable struct {
	// preferred holds the nodes of Config.Zone, and fallback the others, apart from draining ones.
	preferred, fallback, draining []*node
	// preferredOthers and fallbackOthers are their nodes outside the coordinatorSet.
	preferredOthers, fallbackOthers []*node
	// rejection ends the wait for a connection.
	rejection error
	// replaced is closed when a newer table exists.
	replaced chan struct{}
}

// listTiers returns all nodes, from the most preferred tier to the least.
func (r *routeTable) listTiers() [5][]*node {
	return [...][]*node{r.preferred, r.preferredOthers, r.fallback, r.fallbackOthers, r.draining}
}

func newPool(config *Config) *pool {
	p := &pool{config: config, nodes: map[string]*node{}, connections: map[*connection]struct{}{}}
	p.ctx, p.cancel = context.WithCancelCause(context.Background())
	for _, address := range config.Endpoints {
		p.nodes[address] = &node{address: address, isEndpoint: true}
	}
	p.publishRoutes()
	for _, node := range p.routes.Load().fallback {
		p.startNode(node)
	}
	if !config.DisableDiscovery {
		p.goroutines.Go(p.refreshClusterPeriodically)
		p.goroutines.Go(p.updateCoordinatorsPeriodically)
	}
	return p
}

func (p *pool) close() {
	p.mutex.Lock()
	p.cancel(ErrClosed)
	p.mutex.Unlock()
	p.goroutines.Wait()
}

func (p *pool) interruptCommits(cause error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for connection := range p.connections {
		connection.interruptCommits(cause)
	}
}

// waitUntilConnected waits for any node, and then briefly for a preferred one, so
// that the first requests already stay in Config.Zone.
func (p *pool) waitUntilConnected(ctx context.Context) error {
	if _, err := p.pickConnection(ctx, nil); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, p.config.SilenceTimeout)
	defer cancel()
	for ctx.Err() == nil {
		routes := p.routes.Load()
		if !p.mayHavePreferredNode(routes) || p.pickHealthy(routes.preferred, nil, true) != nil {
			break
		}
		select {
		case <-routes.replaced:
		case <-ctx.Done():
		}
	}
	return nil
}

// mayHavePreferredNode allows for endpoints whose zone is not known yet.
func (p *pool) mayHavePreferredNode(routes *routeTable) bool {
	return len(routes.preferred) > 0 || p.config.Zone != "" && p.config.DisableDiscovery &&
		slices.ContainsFunc(routes.fallback, func(node *node) bool { return node.connection.Load() == nil })
}

// pickConnection waits until a node is connected. It returns a connection to
// avoided, or a suspected one, only if there is no other.
func (p *pool) pickConnection(ctx context.Context, avoided *node) (*connection, error) {
	for {
		if p.ctx.Err() != nil {
			return nil, ErrClosed
		}
		if ctx.Err() != nil {
			return nil, wrapUnavailable(ctx.Err())
		}
		routes := p.routes.Load()
		// A node in another zone costs less than a slow one, and a draining one rejects requests.
		if connection := p.pickFast(routes, avoided); connection != nil {
			return connection, nil
		}
		tiers := routes.listTiers()
		for _, nodes := range tiers {
			if connection := p.pickHealthy(nodes, avoided, true); connection != nil {
				return connection, nil
			}
		}
		if connection := pickLastResort(tiers[:]); connection != nil {
			return connection, nil
		}
		if routes.rejection != nil {
			return nil, routes.rejection
		}
		select {
		case <-routes.replaced:
		case <-p.ctx.Done():
		case <-ctx.Done():
			return nil, p.describeNoConnection(ctx.Err())
		}
	}
}

// pickFast returns a healthy connection to an active node that is not slow, or nil.
func (p *pool) pickFast(routes *routeTable, avoided *node) *connection {
	tiers := [...][]*node{routes.preferred, routes.preferredOthers, routes.fallback, routes.fallbackOthers}
	if p.zoneReturn.isDiverted() {
		tiers = [...][]*node{routes.fallback, routes.preferred, routes.preferredOthers, routes.fallbackOthers}
	}
	for _, nodes := range tiers {
		if connection := p.pickHealthy(nodes, avoided, false); connection != nil {
			return connection
		}
	}
	return nil
}

// pickFallback is pickFast among all nodes outside Config.Zone, whatever their rank.
func (p *pool) pickFallback(avoided *node) *connection {
	routes := p.routes.Load()
	return p.pickHealthy(slices.Concat(routes.fallback, routes.fallbackOthers), avoided, false)
}

// pickHealthy returns the less busy of two random healthy connections, or nil.
// Nodes are dialed when they are first sampled, or all at once if none is healthy.
func (p *pool) pickHealthy(nodes []*node, avoided *node, allowsSlow bool) *connection {
	// demotedLoad is above any count of calls.
	const demotedLoad = 1 << 32
	var best *connection
	var bestLoad int64
	for range min(len(nodes), 2) {
		first := rand.IntN(len(nodes))
		p.startNode(nodes[first])
		for offset := range nodes {
			node := nodes[(first+offset)%len(nodes)]
			candidate := node.connection.Load()
			if candidate == nil || node == avoided || candidate.suspected.Load() || candidate.isDraining.Load() || (!allowsSlow && node.isSlow.Load()) {
				continue
			}
			load := candidate.activeCallCount.Load()
			if candidate.demotedTickCount.Load() > 0 {
				load += demotedLoad
			}
			if best == nil || load < bestLoad {
				best, bestLoad = candidate, load
			}
			if load < demotedLoad {
				break
			}
		}
	}
	if best == nil {
		for _, node := range nodes {
			p.startNode(node)
		}
	}
	return best
}

// pickLastResort prefers a connection that is avoided to one that is suspected or draining.
func pickLastResort(tiers [][]*node) (best *connection) {
	for _, node := range slices.Concat(tiers...) {
		candidate := node.connection.Load()
		if candidate != nil && candidate.ctx.Err() == nil && (best == nil || !candidate.suspected.Load() && !candidate.isDraining.Load()) {
			best = candidate
		}
	}
	return best
}

func (p *pool) describeNoConnection(cause error) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.lastFailure == nil {
		return wrapUnavailable(fmt.Errorf("no node responded: %w", cause))
	}
	return wrapUnavailable(fmt.Errorf("no node responded: %w; last failure: %s", cause, p.lastFailure.Error()))
}
