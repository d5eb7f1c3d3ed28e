package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// dimension is a quantity that placement evens out. The range count matters for a
// cluster that has little data and load so far.
type dimension int

const (
	dimensionLoad dimension = iota
	dimensionBytes
	dimensionRanges
	dimensionCount
)

// weight has a value for each dimension.
type weight [dimensionCount]float64

var (
	// tolerances are the deviations from the mean that start moves.
	tolerances = weight{dimensionLoad: 0.25, dimensionBytes: 0.1, dimensionRanges: 0.1}
	// noiseMargins are the errors of the statistics, relative to the mean.
	noiseMargins = weight{dimensionLoad: 0.08, dimensionBytes: 0.02}
	// priorities weigh the dimensions against each other. The load is that of a
	// node, which leads two groups while the leases are spread.
	priorities = weight{dimensionLoad: 2, dimensionBytes: 1, dimensionRanges: 0.05}
)

const (
	// minLoadDeviation, in keys per second, is too little to be worth a move.
	minLoadDeviation = 1000
	// overloadDelay is how long the load must be uneven before ranges move for it.
	overloadDelay = 10 * time.Second
	// rangesPerNode is how many ranges of equal load a leaseholder needs at least,
	// so that moving some of them can even out the load.
	rangesPerNode = 8
	// minSplitLoad is the keys per second below which a range is not split for its load.
	minSplitLoad = 250
)

// clusterWeights holds the weights that the nodes and retained groups have once the
// current moves have ended.
type clusterWeights struct {
	groupIDs     []kv.GroupID
	groupWeights map[kv.GroupID]*weight
	// leaseWeights and replicaBytes sum the groups that a node leads, and that it stores.
	leaseWeights map[kv.NodeID]*weight
	replicaBytes map[kv.NodeID]float64
	// leaseShares has the nodes that are to hold leases, and their share of the load
	// and the ranges, where the mean is 1.
	leaseShares map[kv.NodeID]float64
	priorities  weight
	// hasUnderloadedNode lets every node above the mean load give up ranges.
	hasUnderloadedNode bool
	// pinnedRanges has each node's busiest range, if that is hot and cannot be split.
	// Moving it would only move the hot spot, so its load does not count as uneven.
	pinnedRanges map[kv.NodeID]pinnedRange
	// means has a leaseholder's load without pinned ranges, and a group's bytes and ranges.
	means weight
	// floors are the smallest deviations that count.
	floors weight
	// hotLoad is the load above which a range is too coarse to balance with.
	hotLoad float64
	// totalLoad is the keys per second of the cluster.
	totalLoad float64
}

type pinnedRange struct {
	id   kv.RangeID
	load float64
}

func makeGroupWeight(report *wire.GroupReport) weight {
	return weight{dimensionLoad: float64(report.Load), dimensionBytes: float64(report.Bytes), dimensionRanges: float64(report.RangeCount)}
}

func (w *weight) add(other weight, factor float64) {
	for index := range w {
		w[index] += factor * other[index]
	}
}

// isMeasured is false for a moment after a split, a handover or a lease move.
func (s *LoadReport) isMeasured(id kv.GroupID) bool {
	report := s.groups[id]
	return report != nil && int(id) < len(s.Directory.Groups) && int(report.RangeCount) == s.Directory.CountRanges(id)
}

// estimateTotalWeight extrapolates from the measured groups.
func (r *round) estimateTotalWeight() (total weight) {
	var measured weight
	for _, group := range r.Directory.Groups[1:] {
		if report := r.groups[group.ID]; r.isMeasured(group.ID) {
			measured.add(makeGroupWeight(report), 1)
		}
	}
	total.add(measured, float64(len(r.Directory.Ranges))/max(measured[dimensionRanges], 1))
	total[dimensionRanges] = float64(len(r.Directory.Ranges))
	return total
}

// computeLeaseShares follows the group counts while the leases are gathered, because the
// triples of unequal zones differ in size.
func (r *round) computeLeaseShares(groupCount int) map[kv.NodeID]float64 {
	shares := map[kv.NodeID]float64{}
	if !r.areLeasesGathered() {
		for _, node := range r.Planner.members {
			shares[node] = 1
		}
		return shares
	}
	counts := r.countFinalLeases()
	for node, count := range counts {
		shares[node] = float64(count*len(counts)) / float64(groupCount)
	}
	return shares
}

func (r *round) computeWeights() *clusterWeights {
	s := &clusterWeights{
		groupIDs: r.listRetainedGroups(), groupWeights: map[kv.GroupID]*weight{},
		leaseWeights: map[kv.NodeID]*weight{}, replicaBytes: map[kv.NodeID]float64{}, pinnedRanges: map[kv.NodeID]pinnedRange{},
		floors: weight{minLoadDeviation, float64(r.Directory.Settings.MaxRangeBytes), 1}, priorities: priorities,
	}
	s.leaseShares = r.computeLeaseShares(len(s.groupIDs))
	s.priorities[dimensionLoad] *= float64(len(r.Planner.members)) / float64(len(s.leaseShares))
	total := r.estimateTotalWeight()
	s.totalLoad = total[dimensionLoad]
	s.hotLoad = max(minSplitLoad, total[dimensionLoad]/float64(rangesPerNode*len(s.leaseShares)))
	for _, id := range s.groupIDs {
		s.groupWeights[id] = &weight{}
	}
	for _, node := range r.Planner.members {
		s.leaseWeights[node] = &weight{}
	}
	for _, group := range r.next.Groups[1:] {
		if !group.IsRemoved() {
			r.addGroupWeight(s, group.ID, total)
		}
	}
	for _, node := range r.Planner.members {
		total[dimensionLoad] -= s.pinnedRanges[node].load
	}
	s.means.add(total, 1/float64(len(s.groupIDs)))
	s.means[dimensionLoad] = total[dimensionLoad] / float64(len(s.leaseShares))
	s.hasUnderloadedNode = slices.ContainsFunc(r.Planner.members, s.isUnderloaded)
	return s
}

// addGroupWeight assumes average ranges in a group that is not measured.
func (r *round) addGroupWeight(s *clusterWeights, id kv.GroupID, total weight) {
	var w weight
	w.add(total, float64(r.next.CountRanges(id))/total[dimensionRanges])
	final, report := r.getFinalSite(id), r.groups[id]
	if r.isMeasured(id) {
		w = makeGroupWeight(report)
		for _, statistics := range report.Ranges {
			if load := float64(statistics.KeysPerSecond); statistics.LoadSplitKey == nil && load > max(s.hotLoad, s.pinnedRanges[final.leaseholder].load) {
				s.pinnedRanges[final.leaseholder] = pinnedRange{id: statistics.Range, load: load}
			}
		}
	}
	if m := r.merges[id]; m != nil {
		id = m.target
	}
	s.groupWeights[id].add(w, 1)
	s.leaseWeights[final.leaseholder].add(w, 1)
	for _, node := range final.nodes {
		s.replicaBytes[node] += w[dimensionBytes]
	}
}

// getTolerance returns the deviation from mean that is uneven.
func (s *clusterWeights) getTolerance(d dimension, mean float64) float64 {
	return max(tolerances[d]*mean, s.floors[d])
}

// scaleByShare returns the value that node would have with a mean share of the leases.
func (s *clusterWeights) scaleByShare(node kv.NodeID, value float64) float64 {
	return value / cmp.Or(s.leaseShares[node], 1)
}

func (s *clusterWeights) getMovableLoad(node kv.NodeID) float64 {
	return s.scaleByShare(node, s.leaseWeights[node][dimensionLoad]-s.pinnedRanges[node].load)
}

func (s *clusterWeights) isOverloaded(node kv.NodeID) bool {
	mean := s.means[dimensionLoad]
	return s.getMovableLoad(node)-mean > s.getTolerance(dimensionLoad, mean)
}

// isUnderloaded has a wider tolerance than isOverloaded, because it delays no request.
func (s *clusterWeights) isUnderloaded(node kv.NodeID) bool {
	mean := s.means[dimensionLoad]
	return s.leaseShares[node] > 0 && mean-s.scaleByShare(node, s.leaseWeights[node][dimensionLoad]) > 1.5*s.getTolerance(dimensionLoad, mean)
}

// isUneven judges nodes, not groups, because the deviations of a node's groups cancel out.
func (r *round) isUneven(s *clusterWeights, d dimension) bool {
	deviates := func(value float64, nodeCount int) bool {
		mean := s.means[d] * float64(len(s.groupIDs)) / float64(nodeCount)
		return math.Abs(value-mean) > s.getTolerance(d, mean)
	}
	switch d {
	case dimensionLoad:
		return r.overloadedSince != 0 && r.now-r.overloadedSince >= overloadDelay
	case dimensionBytes:
		return slices.ContainsFunc(r.topology.members[:], func(zone []kv.NodeID) bool {
			return slices.ContainsFunc(zone, func(node kv.NodeID) bool { return deviates(s.replicaBytes[node], len(zone)) })
		})
	default:
		return slices.ContainsFunc(s.groupIDs, func(id kv.GroupID) bool { return s.groupWeights[id][d] <= s.means[d]/2 }) ||
			slices.ContainsFunc(r.Planner.members, func(node kv.NodeID) bool {
				return s.leaseShares[node] > 0 && deviates(s.scaleByShare(node, s.leaseWeights[node][d]), len(s.leaseShares))
			})
	}
}
