package placement

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

const (
	// scatterDelay is how long a range must be too hot before a scatter starts. It spans
	// several updates of the statistics. The data to copy grows meanwhile.
	scatterDelay = time.Second
	// scatterTimeout leaves the rest of a scatter to balanceRanges.
	scatterTimeout = time.Minute
	// scatterSendFactor multiplies the copies that a node may send during a scatter,
	// whose data is on few nodes and has many receivers.
	scatterSendFactor = 4
	// maxTriplesPerSource is how many triples a group sends ranges to before it shares that work.
	maxTriplesPerSource = 2
)

// scatter splits hot ranges at many load quantiles at once and spreads the parts of each over
// all groups. It works from one set of statistics, because those of moving ranges are incomplete.
type scatter struct {
	parts []rangePart
	// groupLoads has the keys per second of each group without the parts.
	groupLoads map[kv.GroupID]float64
	deadline   time.Duration
	hasTargets bool
}

// rangePart is a span that a scatter moves to target.
type rangePart struct {
	span   kv.Span
	load   float64
	target kv.GroupID
}

// scatterRanges starts or continues a scatter. It reports whether one is due or under way.
func (r *round) scatterRanges() bool {
	if r.scatter != nil && r.now < r.scatter.deadline && r.continueScatter() {
		return true
	}
	planned := r.planScatter()
	switch r.scatter = nil; {
	case planned == nil:
		r.hotRangeSince = 0
	case r.hotRangeSince == 0:
		r.hotRangeSince = r.now
	case r.now-r.hotRangeSince >= scatterDelay:
		r.scatter, r.hotRangeSince = planned, 0
	}
	return planned != nil
}

// listSplitKeys returns the boundaries of the parts, until they have targets.
func (s *scatter) listSplitKeys() (keys [][]byte) {
	if s != nil && !s.hasTargets {
		for _, part := range s.parts {
			if len(part.span.Start) > 0 {
				keys = append(keys, part.span.Start)
			}
		}
	}
	return keys
}

// planScatter divides the ranges with over half of a node's share of the load. It returns nil
// unless one of them is on an overloaded leaseholder.
func (r *round) planScatter() *scatter {
	planned := &scatter{groupLoads: map[kv.GroupID]float64{}, deadline: r.now + scatterTimeout}
	nodeLoads, totalLoad := map[kv.NodeID]float64{}, 0.0
	for _, group := range r.Directory.Groups[1:] {
		if report := r.groups[group.ID]; report != nil && !group.IsRemoved() {
			planned.groupLoads[group.ID] = float64(report.Load)
			nodeLoads[r.getFinalSite(group.ID).leaseholder] += float64(report.Load)
			totalLoad += float64(report.Load)
		}
	}
	leaseholderCount := len(r.Planner.members)
	if r.areLeasesGathered() {
		leaseholderCount = r.countTriples()
	}
	overload := (1 + tolerances[dimensionLoad]) * totalLoad / float64(leaseholderCount)
	groupCount := directory.DefaultGroupsPerNode * len(r.Planner.members)
	isDue := false
	for _, id := range r.listRetainedGroups() {
		if !r.isIdle(id) {
			continue
		}
		for _, statistics := range r.groups[id].Ranges {
			load := float64(statistics.KeysPerSecond)
			if load <= max(totalLoad/float64(groupCount), minLoadDeviation) {
				continue
			}
			// Each group gets as many parts, and none is hot enough for another scatter.
			partCount := min(groupCount*int(math.Ceil(2*load/totalLoad)), int(load/minSplitLoad))
			if parts := r.divideRange(&statistics, partCount); len(parts) > 1 {
				planned.parts = append(planned.parts, parts...)
				planned.groupLoads[id] -= load
				isDue = isDue || nodeLoads[r.getFinalSite(id).leaseholder] > overload
			}
		}
	}
	// At the limit of ranges, the hot ones stay whole.
	if !isDue || len(r.Directory.Ranges)+len(planned.parts) > directory.MaxRangeCount {
		return nil
	}
	return planned
}

// divideRange returns up to partCount parts of about equal load.
// It returns nil if the range has no quantiles or no longer exists.
func (r *round) divideRange(statistics *wire.RangeStatistics, partCount int) []rangePart {
	d, quantiles := r.Directory, statistics.LoadQuantiles
	if len(quantiles) == 0 {
		return nil
	}
	index := d.FindRangeIndex(quantiles[len(quantiles)-1])
	if d.Ranges[index].ID != statistics.Range || d.Ranges[index].Group != statistics.Group {
		return nil
	}
	parts, firstQuantile := []rangePart{{span: d.GetRangeSpan(index)}}, 0
	for quantile, key := range quantiles {
		last := &parts[len(parts)-1]
		isFull := quantile*partCount/len(quantiles) > firstQuantile*partCount/len(quantiles)
		if isFull && !bytes.Equal(key, quantiles[quantile-1]) && bytes.Compare(key, last.span.Start) > 0 {
			next := rangePart{span: kv.Span{Start: key, End: last.span.End}}
			last.span.End = key
			parts, firstQuantile = append(parts, next), quantile
		}
		parts[len(parts)-1].load += float64(statistics.KeysPerSecond) / float64(len(quantiles))
	}
	return parts
}

// continueScatter returns false once every part has arrived, or if the directory lacks the split.
func (r *round) continueScatter() bool {
	s, d := r.scatter, r.Directory
	if slices.ContainsFunc(s.parts, func(part rangePart) bool {
		return !bytes.Equal(d.Ranges[d.FindRangeIndex(part.span.Start)].Start, part.span.Start)
	}) {
		return false
	}
	// This follows the split by a round, in which a cluster with few ranges gains groups.
	if !s.hasTargets && !r.assignParts() {
		return false
	}
	misplaced := map[kv.GroupID][]misplacedRange{}
	for _, part := range s.parts {
		if int(part.target) >= len(r.next.Groups) || r.next.Groups[part.target].IsRemoved() || r.merges[part.target] != nil {
			return false
		}
		for index := d.FindRangeIndex(part.span.Start); index < len(d.Ranges) && part.span.Contains(d.Ranges[index].Start); index++ {
			if group := d.Ranges[index].Group; group != part.target {
				misplaced[group] = append(misplaced[group], misplacedRange{index, part.target})
			}
		}
	}
	for _, id := range r.listRetainedGroups() {
		if len(misplaced[id]) > 0 && r.isSettled(id) {
			r.forwardRanges(id, misplaced)
		}
	}
	return len(misplaced) > 0
}

// assignParts gives each part, the heaviest first, to the lightest group of the lightest
// leaseholder. It returns false if no group is available.
func (r *round) assignParts() bool {
	s := r.scatter
	var nodes []kv.NodeID
	nodeGroups, nodeLoads := map[kv.NodeID][]kv.GroupID{}, map[kv.NodeID]float64{}
	for _, id := range r.listRetainedGroups() {
		final := r.getFinalSite(id)
		if slices.ContainsFunc(final.nodes[:], func(node kv.NodeID) bool { return !r.isAvailable(node) }) {
			continue
		}
		if nodeGroups[final.leaseholder] == nil {
			nodes = append(nodes, final.leaseholder)
		}
		nodeGroups[final.leaseholder] = append(nodeGroups[final.leaseholder], id)
		nodeLoads[final.leaseholder] += s.groupLoads[id]
	}
	if len(nodes) == 0 {
		return false
	}
	getLevel := func(node kv.NodeID) float64 { return nodeLoads[node] / float64(len(nodeGroups[node])) }
	slices.SortStableFunc(s.parts, func(left, right rangePart) int { return cmp.Compare(right.load, left.load) })
	for index := range s.parts {
		part := &s.parts[index]
		node := slices.MinFunc(nodes, func(left, right kv.NodeID) int { return cmp.Compare(getLevel(left), getLevel(right)) })
		part.target = slices.MinFunc(nodeGroups[node], func(left, right kv.GroupID) int { return cmp.Compare(s.groupLoads[left], s.groupLoads[right]) })
		nodeLoads[node] += part.load
		s.groupLoads[part.target] += part.load
	}
	s.hasTargets = true
	return true
}

type misplacedRange struct {
	index  int
	target kv.GroupID
}

// isSettled reports whether the group is idle and stays on its nodes.
func (r *round) isSettled(id kv.GroupID) bool {
	return r.isIdle(id) && r.getFinalSite(id).nodes == r.getSite(id).nodes
}

// forwardRanges starts one handover of source. Ranges for other nodes go first, while they are
// small. All that are bound for one triple travel together, and their receiver forwards them.
func (r *round) forwardRanges(source kv.GroupID, misplaced map[kv.GroupID][]misplacedRange) {
	start, ranges := r.getSite(source), misplaced[source]
	getNodes := func(m misplacedRange) triple { return r.getFinalSite(m.target).nodes }
	listIndexes := func(isIncluded func(misplacedRange) bool) (indexes []int) {
		for _, m := range ranges {
			if isIncluded(m) {
				indexes = append(indexes, m.index)
			}
		}
		slices.Sort(indexes)
		return indexes
	}
	var triples []triple
	for _, m := range ranges {
		if nodes := getNodes(m); nodes != start.nodes && !slices.Contains(triples, nodes) {
			triples = append(triples, nodes)
		}
	}
	// A group is in one handover at a time, so it shares a long list with one on the same nodes.
	if len(triples) > maxTriplesPerSource {
		for _, peer := range r.listRetainedGroups() {
			if len(misplaced[peer]) == 0 && r.getSite(peer).nodes == start.nodes && r.isSettled(peer) {
				r.transferRanges(source, peer, start, listIndexes(func(m misplacedRange) bool {
					return m.target == peer || slices.Contains(triples[len(triples)/2:], getNodes(m))
				}))
				return
			}
		}
	}
	for _, first := range ranges {
		if getNodes(first) != start.nodes && !r.next.Groups[source].IsColocated(&r.next.Groups[first.target]) && r.mayAddTemporaryGroup() {
			// The leaseholder serves the ranges and sends their copies, so the nodes take turns.
			start.leaseholder = start.nodes[len(r.next.Groups)%len(start.nodes)]
			r.transferRanges(source, first.target, start, listIndexes(func(m misplacedRange) bool { return getNodes(m) == getNodes(first) }))
			return
		}
	}
	for _, first := range ranges {
		if getNodes(first) == start.nodes && r.isSettled(first.target) {
			r.transferRanges(source, first.target, start, listIndexes(func(m misplacedRange) bool { return m.target == first.target }))
			return
		}
	}
}
