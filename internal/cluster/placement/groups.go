package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// removalDelay is how long a group is empty before it is removed. Until then it
// redirects coordinators with an old directory.
const removalDelay = 5 * time.Second

// merge is a group's way into target: it moves to the nodes of target, hands
// over all its ranges, and is removed.
type merge struct {
	target     kv.GroupID
	emptySince time.Duration
}

// CountDesiredGroups returns the number of data groups that placement aims for. It
// counts a lost node too, because that is usually replaced.
func CountDesiredGroups(d *directory.Directory) int {
	return min(len(d.Ranges), cmp.Or(int(d.Settings.FixedGroupCount), directory.DefaultGroupsPerNode*countMembers(d)))
}

func countMembers(d *directory.Directory) (memberCount int) {
	for index := range d.Nodes {
		if d.Nodes[index].IsMember() {
			memberCount++
		}
	}
	return memberCount
}

// assignGroups adds or merges groups to reach the desired count, and gives each
// a site. An added group is empty until balanceRanges fills it.
func (r *round) assignGroups() {
	groups, desiredCount := r.listRetainedGroups(), CountDesiredGroups(r.Directory)
	var surplus []kv.GroupID
	if len(groups) > desiredCount {
		groups, surplus = r.selectSurplusGroups(groups, desiredCount)
	}
	sites := make([]site, len(groups))
	for index, id := range groups {
		sites[index] = r.getFinalSite(id)
	}
	if len(groups) < desiredCount && !slices.ContainsFunc(r.listMembers(), func(node kv.NodeID) bool { return !r.isAvailable(node) }) {
		sites = append(sites, make([]site, desiredCount-len(groups))...)
	}
	assignedSites := r.assignNodes(sites)
	if r.areLeasesGathered() {
		r.gatherLeases(assignedSites)
	} else {
		r.spreadLeases(assignedSites)
	}
	for index, assigned := range assignedSites {
		switch {
		case index >= len(groups):
			r.addGroup(assigned, r.chooseStripe(assigned.nodes))
		case assigned != sites[index]:
			r.destinations[groups[index]] = assigned
		}
	}
	r.startMerges(surplus, groups)
}

// selectSurplusGroups gives up the groups that have to move anyway, and then the smallest.
func (r *round) selectSurplusGroups(groups []kv.GroupID, desiredCount int) (kept, surplus []kv.GroupID) {
	ranks := map[kv.GroupID]int{}
	for _, id := range groups {
		for zone, node := range r.getSite(id).nodes {
			if !slices.Contains(r.topology.members[zone], node) {
				ranks[id]++
			}
		}
	}
	slices.SortStableFunc(groups, func(left, right kv.GroupID) int {
		return cmp.Or(ranks[left]-ranks[right], r.next.CountRanges(right)-r.next.CountRanges(left))
	})
	slices.Sort(groups[:desiredCount])
	return groups[:desiredCount], groups[desiredCount:]
}

// startMerges spreads the surplus groups over the nearest targets.
func (r *round) startMerges(surplus, targets []kv.GroupID) {
	if len(surplus) == 0 {
		return
	}
	mergeCounts, targetNodes := map[kv.GroupID]int{}, map[kv.GroupID]triple{}
	for _, id := range targets {
		targetNodes[id] = r.getFinalSite(id).nodes
	}
	for _, id := range surplus {
		nodes := r.getSite(id).nodes
		target := slices.MinFunc(targets, func(left, right kv.GroupID) int {
			return cmp.Or(mergeCounts[left]-mergeCounts[right], targetNodes[right].CountCommonNodes(nodes)-targetNodes[left].CountCommonNodes(nodes),
				r.next.CountRanges(left)-r.next.CountRanges(right))
		})
		mergeCounts[target]++
		r.merges[id] = &merge{target: target}
		delete(r.destinations, id)
	}
	for _, m := range r.merges {
		if redirected := r.merges[m.target]; redirected != nil {
			m.target = redirected.target
		}
	}
}

func (r *round) addGroup(s site, stripe uint32) kv.GroupID {
	id, err := r.next.AddGroup(s.nodes.OrderByPreference(s.leaseholder, stripe), stripe)
	r.recordEdit(err)
	return id
}

// chooseStripe returns the stripe that has the fewest groups on the nodes.
func (r *round) chooseStripe(nodes triple) uint32 {
	var counts [directory.DefaultGroupsPerNode]int
	for _, group := range r.next.Groups[1:] {
		if !group.IsRemoved() && r.merges[group.ID] == nil {
			counts[group.Stripe%uint32(len(counts))] += r.getFinalSite(group.ID).nodes.CountCommonNodes(nodes)
		}
	}
	return uint32(slices.Index(counts[:], slices.Min(counts[:])))
}

func (r *round) continueMerges() {
	for _, id := range slices.Sorted(maps.Keys(r.merges)) {
		m := r.merges[id]
		switch {
		case r.next.FindHandover(id) != nil:
		case r.next.CountRanges(id) > 0:
			// A handover blocks the moves of both groups, and a slow replica can make it fail again and again.
			if r.next.Groups[id].IsColocated(&r.next.Groups[m.target]) && !r.hasLeavingReplica(id) && r.isIdle(id) && r.isIdle(m.target) {
				r.recordEdit(r.next.RequestHandover(id, m.target, slices.Collect(r.next.IterateRangeIndexes(id))))
			}
		case r.groups[id] != nil && r.groups[id].OwnsKeys:
			// The directory is wrong, and verification repairs it.
		case m.emptySince == 0:
			m.emptySince = r.now
		case r.now-m.emptySince >= removalDelay:
			r.recordEdit(r.next.RemoveGroup(id))
		}
	}
}

func (r *round) mayAddTemporaryGroup() bool {
	return len(r.merges) < r.scaleCopyLimit(2*len(r.Planner.members))
}

// transferRanges hands ranges to target, through a temporary group unless both
// groups are on the same nodes. That group begins at start, which has the nodes of source.
func (r *round) transferRanges(source, target kv.GroupID, start site, rangeIndexes []int) {
	if !r.next.Groups[source].IsColocated(&r.next.Groups[target]) {
		if leaseholder := r.getSite(target).leaseholder; slices.Contains(start.nodes[:], leaseholder) {
			start.leaseholder = leaseholder
		}
		temporary := r.addGroup(start, r.next.Groups[target].Stripe)
		r.merges[temporary], target = &merge{target: target}, temporary
	}
	r.recordEdit(r.next.RequestHandover(source, target, rangeIndexes))
}
