package client

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
)

const (
	// The diverted share falls by one of these per coordinatorSetInterval: by the second while the zone's coordinators are fully loaded.
	returnStepPercent, loadedReturnStepPercent = 4, 1
	// lightLoadPercent is the total load of all coordinators that a single restarted node can take at once.
	lightLoadPercent = fullLoadPercent / 2
)

// zoneReturn moves requests back to Config.Zone gradually, after none of its nodes was usable. Restarted nodes become
// ready one at a time, with cold caches and small admission windows. The first would otherwise get the load of the whole zone.
type zoneReturn struct {
	// divertedPercent of the requests still go to other zones. One goroutine changes it.
	divertedPercent atomic.Int32
}

// isDiverted decides for one request.
func (z *zoneReturn) isDiverted() bool {
	percent := z.divertedPercent.Load()
	return percent > 0 && rand.Int32N(100) < percent
}

// updateShare runs once per coordinatorSetInterval.
func (z *zoneReturn) updateShare(routes *routeTable) {
	zoneCount, zonePercent := sumCoordinatorLoad(routes.preferred)
	_, fallbackPercent := sumCoordinatorLoad(routes.fallback)
	percent := z.divertedPercent.Load()
	switch {
	case zonePercent+fallbackPercent < lightLoadPercent || len(routes.preferred)+len(routes.preferredOthers) == 0:
		percent = 0
	case zoneCount == 0 && !slices.ContainsFunc(routes.preferredOthers, (*node).isServingFast):
		percent = 100
	case zonePercent >= zoneCount*fullLoadPercent:
		percent -= loadedReturnStepPercent
	default:
		percent -= returnStepPercent
	}
	z.divertedPercent.Store(max(percent, 0))
}

// sumCoordinatorLoad covers those of nodes that pickFast can choose.
func sumCoordinatorLoad(nodes []*node) (nodeCount, totalPercent int) {
	for _, n := range nodes {
		if connection := n.connection.Load(); connection != nil && n.isServingFast() {
			nodeCount++
			totalPercent += int(connection.loadPercent.Load())
		}
	}
	return nodeCount, totalPercent
}

func (n *node) isServingFast() bool {
	connection := n.connection.Load()
	return connection != nil && !connection.suspected.Load() && !connection.isDraining.Load() && !n.isSlow.Load()
}
