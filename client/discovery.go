package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// clusterRefreshInterval is how soon the client notices an added node.
const clusterRefreshInterval = 5 * time.Second

func (p *pool) refreshClusterPeriodically() {
	for sleepFor(p.ctx, clusterRefreshInterval) == nil {
		p.refreshCluster()
	}
}

// refreshCluster ignores failures, because the next refresh repeats the work.
func (p *pool) refreshCluster() {
	ctx, cancel := context.WithTimeout(p.ctx, clusterRefreshInterval)
	defer cancel()
	connection, err := p.pickConnection(ctx, nil)
	if err != nil {
		return
	}
	cluster, err := connection.fetchCluster(ctx)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err == nil && p.adoptCluster(cluster) == nil {
		p.publishRoutes()
	}
}

// adoptFirstCluster takes the description, if any, from a failed handshake. An isolated
// node refuses streams but names its peers. Its list may be old, so it replaces no other.
// The first connection may still be to another cluster.
func (p *pool) adoptFirstCluster(cluster *parakvv1.GetClusterResponse) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.cluster == nil && cluster.GetClusterId() != 0 && p.adoptCluster(cluster) == nil {
		p.publishRoutes()
	}
}

// addConnection rejects a node of another cluster than that of the first connection.
func (p *pool) addConnection(connection *connection) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := p.adoptCluster(connection.identity); err != nil {
		return err
	}
	p.hasConnected = true
	for _, member := range connection.identity.Nodes {
		if member.NodeId == connection.identity.NodeId {
			connection.node.zone = member.Zone
		}
	}
	connection.node.rejection, connection.node.rejectionCount = nil, 0
	connection.node.connection.Store(connection)
	connection.node.setSlow(connection.isSlow.Load())
	p.publishRoutes()
	return nil
}

func (p *pool) removeConnection(node *node, cause error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastFailure, node.hasFailed = cause, true
	if hasChanged := node.recordFailure(cause); node.connection.Swap(nil) != nil || hasChanged {
		p.publishRoutes()
	}
}

// adoptCluster updates the nodes from a description. The caller holds the mutex.
func (p *pool) adoptCluster(cluster *parakvv1.GetClusterResponse) error {
	if p.hasConnected && cluster.ClusterId != p.cluster.ClusterId {
		return fmt.Errorf("cluster_id=%016x, expected %016x", cluster.ClusterId, p.cluster.ClusterId)
	}
	p.cluster = cluster
	listed := make(map[string]bool, len(cluster.Nodes))
	for _, member := range cluster.Nodes {
		listed[member.Address] = true
		if p.nodes[member.Address] == nil && !p.config.DisableDiscovery {
			p.nodes[member.Address] = &node{address: member.Address}
		}
		if node := p.nodes[member.Address]; node != nil {
			node.zone = member.Zone
		}
	}
	for address, node := range p.nodes {
		// A connected node stays, because the description may be out of date.
		if !listed[address] && !node.isEndpoint && node.connection.Load() == nil {
			delete(p.nodes, address)
			if node.stop != nil {
				node.stop()
			}
		}
	}
	return nil
}

// publishRoutes replaces the route table. The caller holds the mutex.
func (p *pool) publishRoutes() {
	// An endpoint may be another name for an advertised address. The node then
	// gets one share of the requests, through the endpoint.
	connectedEndpoints := map[uint32]*node{}
	for _, node := range p.nodes {
		node.rank = 0
		if connection := node.connection.Load(); connection != nil && node.isEndpoint {
			connectedEndpoints[connection.identity.NodeId] = node
		}
	}
	isAlias, isDraining := map[string]bool{}, map[*node]bool{}
	for _, member := range p.cluster.GetNodes() {
		isAlias[member.Address] = connectedEndpoints[member.NodeId] != nil
		// Without discovery, no refresh would report a change.
		if node := cmp.Or(connectedEndpoints[member.NodeId], p.nodes[member.Address]); node != nil && !p.config.DisableDiscovery {
			node.rank, isDraining[node] = member.CoordinatorRank, member.Draining
		}
	}
	routes := &routeTable{rejection: p.findRejection(), replaced: make(chan struct{})}
	for _, node := range p.nodes {
		switch {
		case isAlias[node.address] && !node.isEndpoint:
		case isDraining[node]:
			routes.draining = append(routes.draining, node)
		case p.config.Zone != "" && node.zone == p.config.Zone:
			routes.preferred = append(routes.preferred, node)
		default:
			routes.fallback = append(routes.fallback, node)
		}
	}
	routes.preferred, routes.preferredOthers = p.preferredSet.splitNodes(routes.preferred)
	routes.fallback, routes.fallbackOthers = p.fallbackSet.splitNodes(routes.fallback)
	if previous := p.routes.Swap(routes); previous != nil {
		close(previous.replaced)
	}
}

func hasCoordinatorRank(member *parakvv1.NodeAddress) bool { return member.CoordinatorRank > 0 }
