package placement

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

const (
	// reportedRangeCount is how many of a group's ranges are reported for their
	// size, and again for their load. The others are assumed to be equal.
	reportedRangeCount = 16
	// maxAttemptCount bounds the pairs of groups that one round tries per dimension.
	maxAttemptCount = 256
)

// AddStatistics summarizes the statistics of a node's ranges in the reports of their groups.
func AddStatistics(report *wire.NodeReport, statistics []wire.RangeStatistics) {
	byGroup := map[kv.GroupID][]*wire.RangeStatistics{}
	for index, s := range statistics {
		byGroup[s.Group] = append(byGroup[s.Group], &statistics[index])
	}
	for index := range report.Groups {
		group := &report.Groups[index]
		ranges := byGroup[group.Group]
		for _, s := range ranges {
			group.RangeCount, group.Bytes, group.Load = group.RangeCount+1, group.Bytes+s.Bytes, group.Load+s.KeysPerSecond
			if s.IsMergeCandidate {
				group.MergeCandidates = append(group.MergeCandidates, wire.MergeCandidate{Range: s.Range, Bytes: s.Bytes, KeysPerSecond: s.KeysPerSecond})
			}
		}
		slices.SortFunc(ranges, func(left, right *wire.RangeStatistics) int { return cmp.Compare(right.Bytes, left.Bytes) })
		slices.SortFunc(ranges[min(len(ranges), reportedRangeCount):], func(left, right *wire.RangeStatistics) int {
			return cmp.Compare(right.KeysPerSecond, left.KeysPerSecond)
		})
		group.Ranges = nil
		for _, s := range ranges[:min(len(ranges), 2*reportedRangeCount)] {
			group.Ranges = append(group.Ranges, *s)
		}
	}
}

// balanceRanges moves ranges from heavy groups to light ones.
func (r *round) balanceRanges(s *clusterWeights) {
	if !s.hasUnderloadedNode && !slices.ContainsFunc(r.Planner.members, s.isOverloaded) {
		r.overloadedSince = 0
	} else if r.overloadedSince == 0 {
		r.overloadedSince = r.now
	}
	isTarget := map[kv.GroupID]bool{}
	for id, m := range r.merges {
		isTarget[m.target] = isTarget[m.target] || m.emptySince == 0 || r.next.CountRanges(id) > 0
	}
	for d := range dimensionCount {
		// A pending handover's ranges still count for their source.
		if !r.isUneven(s, d) || (d == dimensionLoad && len(r.next.Handovers) > 0) {
			continue
		}
		eligible := slices.DeleteFunc(slices.Clone(s.groupIDs), func(id kv.GroupID) bool {
			_, isMoving := r.destinations[id]
			return isMoving || isTarget[id] || !r.isMeasured(id) || !r.isIdle(id)
		})
		for _, target := range r.balanceDimension(s, d, eligible) {
			isTarget[target] = true
		}
	}
}

// candidate is a group that may give or take ranges.
type candidate struct {
	id kv.GroupID
	site
}

// getLevel returns what a move in dimension d evens out: the load of the group's
// leaseholder, or the size of the group.
func (s *clusterWeights) getLevel(c candidate, d dimension) float64 {
	if d == dimensionLoad {
		return s.scaleByShare(c.leaseholder, s.leaseWeights[c.leaseholder][d])
	}
	return s.groupWeights[c.id][d]
}

// getExcess returns how far the level is above the mean, without a pinned range.
func (s *clusterWeights) getExcess(c candidate, d dimension) float64 {
	if d == dimensionLoad {
		return s.getMovableLoad(c.leaseholder) - s.means[d]
	}
	return s.groupWeights[c.id][d] - s.means[d]
}

// balanceDimension pairs each heavy group with a light one, and returns the light ones.
func (r *round) balanceDimension(s *clusterWeights, d dimension, eligible []kv.GroupID) (filled []kv.GroupID) {
	var sources, targets []candidate
	for _, id := range eligible {
		switch c := (candidate{id, r.getSite(id)}); {
		case s.getExcess(c, d) < 0:
			targets = append(targets, c)
		case d != dimensionLoad || s.hasUnderloadedNode || s.isOverloaded(c.leaseholder):
			sources = append(sources, c)
		}
	}
	slices.SortStableFunc(sources, func(left, right candidate) int {
		return cmp.Or(cmp.Compare(s.getExcess(right, d), s.getExcess(left, d)), cmp.Compare(s.groupWeights[right.id][d], s.groupWeights[left.id][d]))
	})
	for _, source := range sources[:min(len(sources), maxAttemptCount)] {
		if len(targets) == 0 || !r.mayAddTemporaryGroup() {
			break
		}
		target := s.chooseTarget(source, targets, d)
		if s.getLevel(source, d)-s.getLevel(target, d) <= s.getTolerance(d, s.means[d]) {
			continue
		}
		if rangeIndexes := r.selectRanges(s, source, target, d); len(rangeIndexes) > 0 {
			r.transferRanges(source.id, target.id, source.site, rangeIndexes)
			filled, targets = append(filled, target.id), slices.DeleteFunc(targets, func(c candidate) bool { return c == target })
			if r.overloadedSince != 0 && d == dimensionLoad {
				r.overloadedSince = r.now
			}
		}
	}
	return filled
}

// chooseTarget returns the target that needs the fewest copies, among those that
// are at least half as far below the mean as the lightest.
func (s *clusterWeights) chooseTarget(source candidate, targets []candidate, d dimension) candidate {
	compareLevels := func(left, right candidate) int { return cmp.Compare(s.getLevel(left, d), s.getLevel(right, d)) }
	best := slices.MinFunc(targets, compareLevels)
	limit := (s.getLevel(best, d) + s.means[d]) / 2
	for _, c := range targets {
		if s.getLevel(c, d) <= limit && cmp.Or(best.nodes.CountCommonNodes(source.nodes)-c.nodes.CountCommonNodes(source.nodes), compareLevels(c, best)) < 0 {
			best = c
		}
	}
	return best
}

// selectRanges takes ranges from source until it or target is at the mean, and
// updates the weights.
func (r *round) selectRanges(s *clusterWeights, source, target candidate, d dimension) (rangeIndexes []int) {
	for _, next := range r.listWeightedRanges(source.id, d) {
		if s.getExcess(source, d) <= 0 || s.getExcess(target, d) >= 0 {
			break
		}
		id := r.next.Ranges[next.index].ID
		if next.weight[d] == 0 || id == s.pinnedRanges[source.leaseholder].id || r.isAwaitingMerge(next.index) || !s.reducesImbalance(source, target, next.weight) {
			continue
		}
		rangeIndexes = append(rangeIndexes, next.index)
		for c, sign := range map[candidate]float64{source: -1, target: 1} {
			s.groupWeights[c.id].add(next.weight, sign)
			s.leaseWeights[c.leaseholder].add(next.weight, sign)
		}
	}
	slices.Sort(rangeIndexes)
	return rangeIndexes
}

// reducesImbalance reports whether a move lowers the weighted sum of the squared
// deviations in all dimensions. Every move does, by a margin for the noise of the
// statistics, so no sequence of moves can return to where it began.
func (s *clusterWeights) reducesImbalance(source, target candidate, moved weight) bool {
	gain := 0.0
	for d := range dimensionCount {
		if d != dimensionLoad || source.leaseholder != target.leaseholder {
			scale := max(s.means[d], s.floors[d])
			gap := s.getLevel(source, d) - s.getLevel(target, d) - noiseMargins[d]*scale
			// levelChange is the mean of what the source loses and the target gains.
			levelChange := moved[d]
			if d == dimensionLoad {
				levelChange = (s.scaleByShare(source.leaseholder, moved[d]) + s.scaleByShare(target.leaseholder, moved[d])) / 2
			}
			gain += s.priorities[d] * moved[d] * (gap - 1.5*levelChange) / (scale * scale)
		}
	}
	return gain > 0
}

type weightedRange struct {
	index  int
	weight weight
}

// listWeightedRanges returns the group's ranges, the heaviest first. Any first
// few of the equal ones are spread over the key space, as the load of a prefix must be.
func (r *round) listWeightedRanges(id kv.GroupID, d dimension) []weightedRange {
	report := r.groups[id]
	known, remainder := map[kv.RangeID]weight{}, makeGroupWeight(report)
	for _, statistics := range report.Ranges {
		known[statistics.Range] = weight{float64(statistics.KeysPerSecond), float64(statistics.Bytes), 1}
		remainder.add(known[statistics.Range], -1)
	}
	var average weight
	average.add(remainder, 1/max(remainder[dimensionRanges], 1))
	average[dimensionRanges] = 1
	indexes := slices.Collect(r.next.IterateRangeIndexes(id))
	ranges, bitCount := make([]weightedRange, 0, len(indexes)), bits.Len(uint(len(indexes)))
	for counter := range uint(1) << bitCount {
		if position := bits.Reverse(counter) >> (bits.UintSize - bitCount); position < uint(len(indexes)) {
			w, isKnown := known[r.next.Ranges[indexes[position]].ID]
			if !isKnown {
				w = average
			}
			ranges = append(ranges, weightedRange{indexes[position], w})
		}
	}
	slices.SortStableFunc(ranges, func(left, right weightedRange) int { return cmp.Compare(right.weight[d], left.weight[d]) })
	return ranges
}
