package client

import (
	"cmp"
	"slices"
	"time"
)

const (
	coordinatorSetInterval = 100 * time.Millisecond
	// minCoordinatorCount lets one coordinator take the requests of another that fails.
	minCoordinatorCount = 2
	// The set grows at once above a mean load of fullLoadPercent. It shrinks after
	// shrinkUpdateCount updates in which fewer members would have had less than shrinkLoadPercent.
	fullLoadPercent   = 100
	shrinkLoadPercent = 80
	shrinkUpdateCount = 20
)

// coordinatorSet limits the nodes of a tier that get requests. A large cluster is fastest
// with few coordinators, because each sends frames to every leaseholder. All clients see
// the same ranks and loads, so they select about the same nodes. The pool's mutex guards it.
type coordinatorSet struct {
	size, lowLoadUpdateCount int
}

// splitNodes returns the members, and the other nodes in the order in which they would join.
func (s *coordinatorSet) splitNodes(nodes []*node) (members, others []*node) {
	if !slices.ContainsFunc(nodes, func(n *node) bool { return n.rank > 0 }) {
		return nodes, nil
	}
	// A rank of 0 wraps around, so that node is last.
	slices.SortFunc(nodes, func(left, right *node) int {
		return cmp.Or(cmp.Compare(left.rank-1, right.rank-1), cmp.Compare(left.zone, right.zone), cmp.Compare(left.address, right.address))
	})
	var unhealthy []*node
	for _, n := range nodes {
		switch {
		case !n.mayCoordinate():
			unhealthy = append(unhealthy, n)
		case len(members) < max(s.size, minCoordinatorCount):
			members = append(members, n)
		default:
			others = append(others, n)
		}
	}
	return members, append(others, unhealthy...)
}

// updateSize follows the load that the members report.
func (s *coordinatorSet) updateSize(members []*node) {
	totalPercent := 0
	for _, n := range members {
		if connection := n.connection.Load(); connection != nil {
			totalPercent += int(connection.loadPercent.Load())
		}
	}
	s.observeLoad(totalPercent)
}

func (s *coordinatorSet) observeLoad(totalPercent int) {
	s.size = max(s.size, (totalPercent+fullLoadPercent-1)/fullLoadPercent)
	if sufficientSize := totalPercent/shrinkLoadPercent + 1; sufficientSize >= s.size {
		s.lowLoadUpdateCount = 0
	} else if s.lowLoadUpdateCount++; s.lowLoadUpdateCount >= shrinkUpdateCount {
		s.size, s.lowLoadUpdateCount = sufficientSize, 0
	}
}

// mayCoordinate also holds for a node that was never dialed. The caller holds the pool's mutex.
func (n *node) mayCoordinate() bool {
	connection := n.connection.Load()
	if connection == nil {
		return !n.hasFailed
	}
	return !n.isSlow.Load() && !connection.suspected.Load() && connection.demotedTickCount.Load() == 0
}

func (p *pool) updateCoordinatorsPeriodically() {
	for sleepFor(p.ctx, coordinatorSetInterval) == nil {
		p.updateCoordinators()
	}
}

// updateCoordinators also connects to the next node, so that it can join without a delay.
func (p *pool) updateCoordinators() {
	p.mutex.Lock()
	if slices.ContainsFunc(p.cluster.GetNodes(), hasCoordinatorRank) {
		routes := p.routes.Load()
		p.preferredSet.updateSize(routes.preferred)
		p.fallbackSet.updateSize(routes.fallback)
		p.publishRoutes()
	}
	p.mutex.Unlock()
	routes := p.routes.Load()
	p.zoneReturn.updateShare(routes)
	if p.zoneReturn.divertedPercent.Load() == 100 {
		p.pickHealthy(slices.Concat(routes.preferred, routes.preferredOthers), nil, false) // It dials them, which no request does meanwhile.
	}
	others := routes.preferredOthers
	if len(routes.preferred) == 0 {
		others = routes.fallbackOthers
	}
	if len(others) > 0 {
		p.startNode(others[0])
	}
}
