package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

const (
	// A large cluster spreads its leases over all nodes once the mean triple has spreadLoad
	// keys per second, which takes about half of a leaseholder's event loop. It gathers
	// them on one node per triple after gatherDelay below gatherLoad.
	spreadLoad  = 48_000
	gatherLoad  = 30_000
	gatherDelay = 15 * time.Second
)

// leaseMode says whether one node of each triple or all three hold leases.
type leaseMode uint8

const (
	leaseModeUnknown leaseMode = iota
	leaseModeGathered
	leaseModeSpread
)

// updateLeaseMode follows the load. A new Planner continues the mode of the directory.
func (r *round) updateLeaseMode() {
	if r.leaseMode == leaseModeUnknown {
		r.leaseMode, r.highLoadAt = leaseModeSpread, r.now
		if 3*len(r.countFinalLeases()) <= 2*len(r.Planner.members) {
			r.leaseMode = leaseModeGathered
		}
	}
	if r.Directory.Settings.IsBalancingPaused {
		return
	}
	switch load := r.estimateTotalWeight()[dimensionLoad] / float64(r.countTriples()); {
	case load >= spreadLoad:
		r.leaseMode, r.highLoadAt = leaseModeSpread, r.now
	case load >= gatherLoad || r.IsBusy() || r.highLoadAt < r.membersSince:
		// During a growth, the old triples have far more than the mean. Its first round has no move yet.
		r.highLoadAt = r.now
	case r.now-r.highLoadAt >= gatherDelay:
		r.leaseMode = leaseModeGathered
	}
}

func (r *round) areLeasesGathered() bool { return r.leaseMode == leaseModeGathered && r.isLarge() }

// countFinalLeases returns the number of groups that each leaseholder has once the moves have ended.
func (r *round) countFinalLeases() map[kv.NodeID]int {
	counts := map[kv.NodeID]int{}
	for _, id := range r.listRetainedGroups() {
		counts[r.getFinalSite(id).leaseholder]++
	}
	return counts
}

func countLeases(batch []*site, node kv.NodeID) (count int) {
	for _, s := range batch {
		if s.leaseholder == node {
			count++
		}
	}
	return count
}

// gatherLeases puts the leases on few nodes, about a third of them in each zone. It changes
// valid leaseholders only to reduce their number, so it cannot oscillate.
func (t *topology) gatherLeases(sites []site) {
	gathered := slices.Clone(sites)
	gatheredCount, current := t.selectLeaseholders(gathered), map[kv.NodeID]bool{}
	for _, s := range sites {
		current[s.leaseholder] = true
	}
	if gatheredCount < len(current) || slices.ContainsFunc(sites, func(s site) bool { return !slices.Contains(s.nodes[:], s.leaseholder) }) {
		copy(sites, gathered)
	}
}

// leaseOffer is the groups whose leases one node could take.
type leaseOffer struct {
	zone                  int
	node                  kv.NodeID
	batchIndexes          []int
	groupCount, heldCount int
}

// selectLeaseholders repeatedly selects the node that can lead the most remaining groups,
// up to a triple's share, and returns the number of selected nodes.
func (t *topology) selectLeaseholders(sites []site) int {
	nodeShare := (len(sites) + t.countTriples() - 1) / t.countTriples()
	zoneShare := (len(sites) + directory.ReplicaCount - 1) / directory.ReplicaCount
	var zoneCounts [directory.ReplicaCount]int
	leaseholders := map[kv.NodeID]bool{}
	for batches := groupByTriple(sites); len(batches) > 0; {
		rankZone := func(offer *leaseOffer) int { return max(0, zoneCounts[offer.zone]+1-zoneShare) }
		best := slices.MinFunc(listLeaseOffers(batches, nodeShare), func(left, right *leaseOffer) int {
			return cmp.Or(min(right.groupCount, nodeShare)-min(left.groupCount, nodeShare), rankZone(left)-rankZone(right),
				right.heldCount-left.heldCount, zoneCounts[left.zone]-zoneCounts[right.zone])
		})
		for _, index := range slices.Backward(best.batchIndexes) {
			for _, s := range batches[index] {
				s.leaseholder = best.node
			}
			batches = slices.Delete(batches, index, index+1)
		}
		leaseholders[best.node] = true
		zoneCounts[best.zone] += best.groupCount
	}
	return len(leaseholders)
}

func listLeaseOffers(batches [][]*site, nodeShare int) (offers []*leaseOffer) {
	byNode := map[kv.NodeID]*leaseOffer{}
	for index, batch := range batches {
		for zone, node := range batch[0].nodes {
			if byNode[node] == nil {
				byNode[node] = &leaseOffer{zone: zone, node: node}
				offers = append(offers, byNode[node])
			}
			if offer := byNode[node]; offer.groupCount < nodeShare {
				offer.batchIndexes = append(offer.batchIndexes, index)
				offer.groupCount, offer.heldCount = offer.groupCount+len(batch), offer.heldCount+countLeases(batch, node)
			}
		}
	}
	return offers
}

// spreadLeases moves leases until no node can pass one, directly or along a chain
// of groups, to a node that has at least two fewer.
func (t *topology) spreadLeases(sites []site) {
	for _, batch := range groupByTriple(sites) {
		// Consecutive groups share a stripe, so this gives each node a lease in each stripe.
		first := slices.Index(batch[0].nodes[:], batch[0].leaseholder)
		if first >= 0 && len(batch) > directory.ReplicaCount && countLeases(batch, batch[0].leaseholder) == len(batch) {
			for index, s := range batch {
				s.leaseholder = s.nodes[(first+index)%len(s.nodes)]
			}
		}
	}
	leases := map[kv.NodeID][]*site{}
	compareLeaseCounts := func(left, right kv.NodeID) int { return len(leases[left]) - len(leases[right]) }
	for _, isKept := range []bool{true, false} {
		for index := range sites {
			if s := &sites[index]; slices.Contains(s.nodes[:], s.leaseholder) == isKept {
				if !isKept {
					s.leaseholder = slices.MinFunc(s.nodes[:], compareLeaseCounts)
				}
				leases[s.leaseholder] = append(leases[s.leaseholder], s)
			}
		}
	}
	members := t.listMembers()
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for _, node := range members {
			for len(leases[node]) > len(leases[slices.MinFunc(members, compareLeaseCounts)])+1 && shiftLeases(leases, node) {
				hasChanged = true
			}
		}
	}
}

// shiftLeases searches breadth-first for a chain from source and shifts the leases along it.
func shiftLeases(leases map[kv.NodeID][]*site, source kv.NodeID) bool {
	reachedThrough := map[kv.NodeID]*site{source: nil}
	for queue := []kv.NodeID{source}; len(queue) > 0; queue = queue[1:] {
		for _, s := range slices.Backward(leases[queue[0]]) {
			for _, node := range s.nodes {
				if _, isReached := reachedThrough[node]; isReached {
					continue
				}
				reachedThrough[node], queue = s, append(queue, node)
				if len(leases[node])+1 >= len(leases[source]) {
					continue
				}
				for node != source {
					passed := reachedThrough[node]
					previous := passed.leaseholder
					leases[previous] = slices.DeleteFunc(leases[previous], func(other *site) bool { return other == passed })
					leases[node], passed.leaseholder = append(leases[node], passed), node
					node = previous
				}
				return true
			}
		}
	}
	return false
}
