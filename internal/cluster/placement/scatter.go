package placement

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

const (
	// scatterDelay is how long a range must be too hot before a scatter starts. It spans
	// an update of the statistics. The data to copy grows meanwhile.
	scatterDelay = 600 * time.Millisecond
	// scatterTimeout leaves the rest of a scatter to balanceRanges.
	scatterTimeout = time.Minute
	// scatterCopyFactor multiplies the copies that a node may send and receive during a scatter,
	// and the temporary groups. The limit of the copy rate still applies.
	scatterCopyFactor = 4
	// maxBundlesPerSource is how many bundles a group sends without sharing that work.
	maxBundlesPerSource = 2
)

// scatter splits hot ranges at many load quantiles at once and spreads the parts of each over
// all groups. It works from one set of statistics, because those of moving ranges are incomplete.
type scatter struct {
	parts []rangePart
	// groupLoads has the keys per second of each group without the parts.
	groupLoads map[kv.GroupID]float64
	// totalLoad is the keys per second of the cluster.
	totalLoad  float64
	deadline   time.Duration
	hasTargets bool
}

// rangePart is a span that a scatter moves to target, which is zero until assignParts has run.
type rangePart struct {
	span   kv.Span
	load   float64
	target kv.GroupID
}

// scatterRanges starts or continues a scatter. It reports whether one is due or under way.
func (r *round) scatterRanges() bool {
	if r.scatter != nil && r.now < r.scatter.deadline && r.continueScatter() {
		r.extendScatter()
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
			if part.target == 0 && len(part.span.Start) > 0 {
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
	planned.totalLoad = totalLoad
	if !slices.ContainsFunc(r.addHotRanges(planned), func(id kv.GroupID) bool { return nodeLoads[r.getFinalSite(id).leaseholder] > overload }) {
		return nil
	}
	return planned
}

// extendScatter adds the hot ranges that the statistics at its start lacked. An overloaded
// group is likely to be missing, because its lease moves or its node responds late.
func (r *round) extendScatter() {
	s := r.scatter
	s.totalLoad = max(s.totalLoad, r.estimateTotalWeight()[dimensionLoad])
	if len(r.addHotRanges(s)) > 0 {
		s.hasTargets, s.deadline = false, r.now+scatterTimeout
	}
}

// addHotRanges divides the ranges with over half of a node's share of the load that s lacks, and returns their groups.
func (r *round) addHotRanges(s *scatter) (groups []kv.GroupID) {
	groupCount, totalLoad, addedCount := directory.DefaultGroupsPerNode*len(r.Planner.members), s.totalLoad, 0
	for _, id := range r.listRetainedGroups() {
		// A saturated group often has a follower that lags, so this is weaker than isIdle.
		if current := r.getSite(id); r.groups[id] == nil || r.next.FindHandover(id) != nil || !r.areAvailable(current.nodes) {
			continue
		}
		for _, statistics := range r.groups[id].Ranges {
			load := float64(statistics.KeysPerSecond)
			if load <= max(totalLoad/float64(groupCount), minLoadDeviation) {
				continue
			}
			// Each group gets as many parts, and none is hot enough for another scatter.
			partCount := min(groupCount*int(math.Ceil(2*load/totalLoad)), int(load/minSplitLoad))
			parts := r.divideRange(&statistics, partCount)
			// At the limit of ranges, a hot one stays whole.
			if len(parts) < 2 || len(r.Directory.Ranges)+addedCount+len(parts) > directory.MaxRangeCount ||
				slices.ContainsFunc(s.parts, func(part rangePart) bool { return part.span.Contains(parts[0].span.Start) }) {
				continue
			}
			s.parts, s.groupLoads[id] = append(s.parts, parts...), max(s.groupLoads[id]-load, 0)
			groups, addedCount = append(groups, id), addedCount+len(parts)
		}
	}
	return groups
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

// continueScatter returns false once every part has arrived.
func (r *round) continueScatter() bool {
	s, d := r.scatter, r.Directory
	if slices.ContainsFunc(s.parts, func(part rangePart) bool {
		return d.FindBoundary(part.span.Start) == nil
	}) {
		return !s.hasTargets // A competing change has replaced the split, so splitRanges repeats it.
	}
	// This follows the split by a round, in which a cluster with few ranges gains groups.
	if !s.hasTargets && !r.assignParts() {
		return false
	}
	misplaced, misplacedLoads := map[kv.GroupID][]misplacedRange{}, map[kv.GroupID]float64{}
	for _, part := range s.parts {
		if int(part.target) >= len(r.next.Groups) || r.next.Groups[part.target].IsRemoved() || r.merges[part.target] != nil {
			return false
		}
		for index := d.FindRangeIndex(part.span.Start); index < len(d.Ranges) && part.span.Contains(d.Ranges[index].Start); index++ {
			if group := d.Ranges[index].Group; group != part.target {
				misplaced[group] = append(misplaced[group], misplacedRange{index, part.target})
				misplacedLoads[group] += part.load
			}
		}
	}
	// A group is in one handover at a time, so the hottest sends before it becomes the target of another.
	groups := r.listRetainedGroups()
	slices.SortStableFunc(groups, func(left, right kv.GroupID) int { return cmp.Compare(misplacedLoads[right], misplacedLoads[left]) })
	for _, id := range groups {
		if len(misplaced[id]) > 0 && r.isSettled(id) {
			r.forwardRanges(id, misplaced)
		}
	}
	return len(misplaced) > 0
}

// assignParts gives each part without a target, the heaviest first, to the lightest group of the lightest
// leaseholder. It returns false if no group is available.
func (r *round) assignParts() bool {
	s := r.scatter
	groupLoads := maps.Clone(s.groupLoads)
	for _, part := range s.parts {
		groupLoads[part.target] += part.load
	}
	var nodes []kv.NodeID
	nodeGroups, nodeLoads := map[kv.NodeID][]kv.GroupID{}, map[kv.NodeID]float64{}
	for _, id := range r.listRetainedGroups() {
		final := r.getFinalSite(id)
		if !r.areAvailable(final.nodes) {
			continue
		}
		if nodeGroups[final.leaseholder] == nil {
			nodes = append(nodes, final.leaseholder)
		}
		nodeGroups[final.leaseholder] = append(nodeGroups[final.leaseholder], id)
		nodeLoads[final.leaseholder] += groupLoads[id]
	}
	if len(nodes) == 0 {
		return false
	}
	getLevel := func(node kv.NodeID) float64 { return nodeLoads[node] / float64(len(nodeGroups[node])) }
	slices.SortStableFunc(s.parts, func(left, right rangePart) int { return cmp.Compare(right.load, left.load) })
	for index := range s.parts {
		part := &s.parts[index]
		if part.target != 0 {
			continue
		}
		node := slices.MinFunc(nodes, func(left, right kv.NodeID) int { return cmp.Compare(getLevel(left), getLevel(right)) })
		part.target = slices.MinFunc(nodeGroups[node], func(left, right kv.GroupID) int { return cmp.Compare(groupLoads[left], groupLoads[right]) })
		nodeLoads[node] += part.load
		groupLoads[part.target] += part.load
	}
	s.hasTargets = true
	return true
}

func (r *round) areAvailable(nodes triple) bool {
	return !slices.ContainsFunc(nodes[:], func(node kv.NodeID) bool { return node == 0 || !r.isAvailable(node) })
}

// scaleCopyLimit raises limit during a scatter.
func (r *round) scaleCopyLimit(limit int) int {
	if r.scatter != nil {
		return limit * scatterCopyFactor
	}
	return limit
}

type misplacedRange struct {
	index  int
	target kv.GroupID
}

// isSettled reports whether the group can start a handover, and stays on its nodes. A saturated group often has a
// follower that lags in a report, so this is weaker than isIdle. Its leader waits for a moment at which none does.
func (r *round) isSettled(id kv.GroupID) bool {
	nodes := r.getSite(id).nodes
	return r.hasListedVoters(&r.next.Groups[id]) && r.next.FindHandover(id) == nil && r.areAvailable(nodes) && r.getFinalSite(id).nodes == nodes
}

// getBundle identifies the ranges that travel together to the nodes of target. A small cluster has a
// bundle for each leaseholder there, because several short streams leave a saturated node faster than one.
func (r *round) getBundle(target kv.GroupID) site {
	bundle := r.getFinalSite(target)
	if r.isLarge() {
		bundle.leaseholder = 0
	}
	return bundle
}

// forwardRanges starts one handover of source. Ranges for other nodes go first, while they are
// small. The receiver of a bundle forwards those that are not its own.
func (r *round) forwardRanges(source kv.GroupID, misplaced map[kv.GroupID][]misplacedRange) {
	start, ranges := r.getSite(source), misplaced[source]
	transferSelected := func(target kv.GroupID, isSelected func(kv.GroupID) bool) {
		var indexes []int
		for _, m := range ranges {
			if isSelected(m.target) {
				indexes = append(indexes, m.index)
			}
		}
		slices.Sort(indexes)
		r.transferRanges(source, target, start, indexes)
	}
	var bundles []site
	for _, m := range ranges {
		if bundle := r.getBundle(m.target); bundle.nodes != start.nodes && !slices.Contains(bundles, bundle) {
			bundles = append(bundles, bundle)
		}
	}
	// A group is in one handover at a time, so it shares a long list with one on the same nodes.
	if len(bundles) > maxBundlesPerSource {
		for _, peer := range r.listRetainedGroups() {
			if len(misplaced[peer]) == 0 && r.getSite(peer).nodes == start.nodes && r.isSettled(peer) {
				transferSelected(peer, func(id kv.GroupID) bool {
					return id == peer || slices.Contains(bundles[len(bundles)/2:], r.getBundle(id))
				})
				return
			}
		}
	}
	for _, first := range ranges {
		if bundle := r.getBundle(first.target); bundle.nodes != start.nodes && r.getSite(first.target).nodes != start.nodes && r.mayAddTemporaryGroup() {
			// The leaseholder serves the ranges until they have moved, so the nodes take turns.
			start.leaseholder = start.nodes[len(r.next.Groups)%len(start.nodes)]
			transferSelected(first.target, func(id kv.GroupID) bool { return r.getBundle(id) == bundle })
			return
		}
	}
	for _, first := range ranges {
		if r.getFinalSite(first.target).nodes == start.nodes && r.isSettled(first.target) {
			transferSelected(first.target, func(id kv.GroupID) bool { return id == first.target })
			return
		}
	}
}
