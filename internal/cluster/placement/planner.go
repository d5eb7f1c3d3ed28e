package placement

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// stableMembersDelay is how long the members must be unchanged before replicas move, so
// that nodes which join together share one assignment.
const stableMembersDelay = 3 * time.Second

// Planner decides splits, merges and moves, one directory version at a time. Its state is
// only intent: a new Planner continues from any directory. The zero value is ready.
type Planner struct {
	members      []kv.NodeID
	membersSince time.Duration
	// destinations has the groups that are on their way to another site.
	destinations map[kv.GroupID]site
	// merges has the groups that are to pass all their ranges on and be removed.
	merges map[kv.GroupID]*merge
	// fullDisks has the nodes whose latest report shows a full disk.
	fullDisks map[kv.NodeID]fullDisk
	// silentSince has the nodes without a report, and the time of the first round that lacked it.
	silentSince map[kv.NodeID]time.Duration
	// overloadedSince is when the load became uneven, or zero.
	overloadedSince time.Duration
	// hotRangeSince is when a scatter became due, or zero.
	hotRangeSince time.Duration
	// scatter is nil unless one is under way.
	scatter *scatter
	rangeMerger
	leaseMode leaseMode
	// highLoadAt is when the load was last too high for gathering the leases.
	highLoadAt time.Duration
}

// round is one call of Plan.
type round struct {
	*Planner
	*LoadReport
	topology
	now time.Duration
	// next is the successor of Directory, and hasChanged is set if it differs.
	next       *directory.Directory
	hasChanged bool
	// err has the edits that the directory rejected.
	err error
}

// Plan returns the next directory, or nil if nothing changes now. lostNodes have
// been silent for the repair delay. now is positive and never decreases. After an
// error, which is a defect, the Planner starts afresh.
func (p *Planner) Plan(s *LoadReport, lostNodes []kv.NodeID, now time.Duration) (*directory.Directory, error) {
	d := s.Directory
	r := &round{Planner: p, LoadReport: s, now: now, next: d.MakeSuccessor()}
	r.topology = newTopology(d, func(node *directory.Node) bool { return node.IsMember() && !slices.Contains(lostNodes, node.ID) })
	if p.merges == nil {
		p.merges, p.fullDisks = map[kv.GroupID]*merge{}, map[kv.NodeID]fullDisk{}
	}
	r.updateFullDisks()
	r.updateSilentNodes()
	r.excludeExhaustedNodes()
	if members := r.listMembers(); !slices.Equal(members, p.members) {
		p.members, p.membersSince, p.destinations = members, now, map[kv.GroupID]site{}
	}
	if d.Settings.IsBalancingPaused || now-p.membersSince < stableMembersDelay {
		p.scatter, p.hotRangeSince, p.rangeMerger = nil, 0, rangeMerger{}
	}
	p.removedBoundaries = nil
	if r.dropRemovedGroups(); d.Settings.IsBalancingPaused {
		r.dropBalancingMoves()
	}
	r.finishNodeStates()
	r.relistVoters()
	if now-p.membersSince >= stableMembersDelay && !slices.ContainsFunc(r.topology.members[:], func(zone []kv.NodeID) bool { return len(zone) == 0 }) {
		if r.updateLeaseMode(); !d.Settings.IsBalancingPaused {
			r.assignGroups()
		}
		r.redirectBlockedCopies()
		r.evacuateGroups()
		r.continueMerges()
		r.moveReplicas()
		if !d.Settings.IsBalancingPaused && r.err == nil {
			clusterWeights := r.computeWeights()
			isLoadUneven := r.isUneven(clusterWeights, dimensionLoad)
			r.observeColdRanges(clusterWeights)
			if r.scatterRanges() {
				r.overloadedSince, r.coldRuns = 0, nil
			} else {
				r.gatherColdRuns()
				r.balanceRanges(clusterWeights)
			}
			if isLoadUneven || r.scatter != nil {
				r.markNewHandoversUrgent()
			}
			// These shift the range indexes, so they are last.
			r.mergeColdRuns()
			r.splitRanges(clusterWeights)
		}
	}
	if r.err != nil {
		*p = Planner{}
	}
	if !r.hasChanged || r.err != nil {
		return nil, r.err
	}
	return r.next, nil
}

// IsBusy reports whether moves are due or under way, so that the next round should come soon.
func (p *Planner) IsBusy() bool {
	return len(p.destinations)+len(p.merges) > 0 || p.scatter != nil || p.hotRangeSince != 0
}

// dropRemovedGroups also covers groups of a directory that was never committed.
func (r *round) dropRemovedGroups() {
	isAbsent := func(id kv.GroupID) bool {
		return int(id) >= len(r.Directory.Groups) || r.Directory.Groups[id].IsRemoved()
	}
	maps.DeleteFunc(r.merges, func(id kv.GroupID, m *merge) bool { return isAbsent(id) || isAbsent(m.target) })
	maps.DeleteFunc(r.destinations, func(id kv.GroupID, _ site) bool { return isAbsent(id) })
}

// dropBalancingMoves keeps only the removal of empty groups. evacuateGroups derives its destinations again.
func (r *round) dropBalancingMoves() {
	clear(r.destinations)
	maps.DeleteFunc(r.merges, func(id kv.GroupID, _ *merge) bool { return r.Directory.CountRanges(id) > 0 })
}

// listRetainedGroups returns the data groups that are not being merged.
func (r *round) listRetainedGroups() (groups []kv.GroupID) {
	for _, group := range r.next.Groups[1:] {
		if !group.IsRemoved() && r.merges[group.ID] == nil {
			groups = append(groups, group.ID)
		}
	}
	return groups
}

func (r *round) getSite(id kv.GroupID) site { return r.findSite(r.next, r.next.Groups[id].Replicas) }

// getFinalSite returns where the group's ranges will be once its move has ended.
func (r *round) getFinalSite(id kv.GroupID) site {
	if m := r.merges[id]; m != nil {
		id = m.target
	}
	if destination, isMoving := r.destinations[id]; isMoving {
		return destination
	}
	return r.getSite(id)
}

// isIdle reports whether a move or a handover of the group may start.
func (r *round) isIdle(id kv.GroupID) bool {
	return r.isStable(&r.next.Groups[id]) && r.next.FindHandover(id) == nil
}

func (r *round) markNewHandoversUrgent() {
	// RequestHandover has copied the list if it has a new element.
	for index := len(r.Directory.Handovers); index < len(r.next.Handovers); index++ {
		r.next.Handovers[index].IsUrgent = true
	}
}

// recordEdit takes the result of an edit of next.
func (r *round) recordEdit(err error) { r.hasChanged, r.err = true, errors.Join(r.err, err) }
