package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// Ranges merge in three steps. observeColdRanges tracks how long each small range has had little load.
// gatherColdRuns finds runs of adjacent ones, and moves each run into one group. mergeColdRuns then
// removes the boundaries. journal/placement/range-merges.md has the reasons for these values.
const (
	// A range is cold with up to 1/coldLoadDivisor of the load at which it would be split.
	coldLoadDivisor = 8
	// A boundary is removed once the ranges on both sides have been cold for this long.
	sizeMergeDelay = 15 * time.Second
	loadMergeDelay = 5 * time.Minute
	// maxReportGap is how long a range stays cold without a report, as after a handover or a lease move.
	maxReportGap = 10 * time.Second
	// runSearchInterval separates the searches for runs, each of which visits every range.
	runSearchInterval = 10 * time.Second
	// gatherTimeout ends the moves of one search.
	gatherTimeout = 5 * time.Minute
	// Ranges move for a merge only if that removes 1/gatherShareDivisor of the boundaries that are not fixed.
	// Each temporary group leaves an entry in the directory, so it should carry many ranges.
	gatherShareDivisor = 16
)

// rangeMerger is the part of a Planner that merges ranges.
type rangeMerger struct {
	coldRanges map[kv.RangeID]coldRange
	// maxColdLoad is the most keys per second of a cold range or run.
	maxColdLoad float64
	// busySince is when the cluster's load last became high enough to tell hot ranges from cold ones, or zero.
	busySince time.Duration
	// The latest search for runs was at searchedAt, in the directory with searchedVersion.
	searchedAt      time.Duration
	searchedVersion uint64
	// coldRuns are being gathered and merged.
	coldRuns []coldRun
	// removedBoundaries are those of the latest round.
	removedBoundaries [][]byte
}

// coldRange has been small and cold from since until reportedAt.
type coldRange struct {
	byteCount, keysPerSecond uint64
	since, reportedAt        time.Duration
}

// addRange returns the statistics of both ranges as one.
func (c coldRange) addRange(other coldRange) coldRange {
	return coldRange{c.byteCount + other.byteCount, c.keysPerSecond + other.keysPerSecond, max(c.since, other.since), max(c.reportedAt, other.reportedAt)}
}

// coldRun is adjacent ranges that are to become one range of target.
type coldRun struct {
	span   kv.Span
	target kv.GroupID
}

// ListRemovedBoundaries returns the starts of the ranges that the latest result of Plan merges into their predecessors.
func (p *Planner) ListRemovedBoundaries() [][]byte { return p.removedBoundaries }

// observeColdRanges judges a range by its share of the load while the cluster is busy,
// so that the parts of a hot prefix stay apart during the night.
func (r *round) observeColdRanges(s *clusterWeights) {
	if s.totalLoad < minLoadDeviation {
		r.busySince, r.maxColdLoad = 0, minSplitLoad/coldLoadDivisor
	} else {
		r.busySince, r.maxColdLoad = cmp.Or(r.busySince, r.now), s.totalLoad/float64(coldLoadDivisor*rangesPerNode*len(s.leaseShares))
	}
	if r.coldRanges == nil {
		r.coldRanges = map[kv.RangeID]coldRange{}
	}
	for _, group := range r.Directory.Groups[1:] {
		if report := r.groups[group.ID]; report != nil {
			for _, candidate := range report.MergeCandidates {
				r.coldRanges[candidate.Range] = coldRange{candidate.Bytes, candidate.KeysPerSecond, cmp.Or(r.coldRanges[candidate.Range].since, r.now), r.now}
			}
		}
	}
	maps.DeleteFunc(r.coldRanges, func(_ kv.RangeID, c coldRange) bool { return !r.isSmallAndCold(c) || r.now-c.reportedAt > maxReportGap })
}

func (r *round) isSmallAndCold(c coldRange) bool {
	return c.byteCount <= r.Directory.Settings.GetMaxMergedBytes() && float64(c.keysPerSecond) <= r.maxColdLoad
}

// getMergeWait returns how much longer the ranges on both sides of the start of Ranges[index] must stay cold.
// isPossible is false if no wait is known to suffice.
func (r *round) getMergeWait(index int) (wait time.Duration, isPossible bool) {
	ranges := r.Directory.Ranges
	if index == len(ranges) || ranges[index].Origin == directory.BoundaryFixed {
		return 0, false
	}
	left, isLeftCold := r.coldRanges[ranges[index-1].ID]
	right, isRightCold := r.coldRanges[ranges[index].ID]
	both := left.addRange(right)
	isPossible = isLeftCold && isRightCold && r.isSmallAndCold(both)
	if ranges[index].Origin == directory.BoundaryBySize {
		return both.since + sizeMergeDelay - r.now, isPossible
	}
	return max(both.since, r.busySince) + loadMergeDelay - r.now, isPossible && r.busySince != 0
}

// isMergeDue reports whether Ranges[index] may merge into its predecessor within the time.
func (r *round) isMergeDue(index int, within time.Duration) bool {
	wait, isPossible := r.getMergeWait(index)
	return isPossible && wait <= within
}

// isAwaitingMerge reports whether Ranges[index] is about to join a neighbor, so that a move for balance would be wasted.
func (r *round) isAwaitingMerge(index int) bool {
	return r.isMergeDue(index, sizeMergeDelay) || r.isMergeDue(index+1, sizeMergeDelay)
}

// findColdRuns returns the longest runs that are small and cold as a whole, and the number of boundaries in them.
// mayJoin says whether two adjacent ranges of those groups may be in one run.
func (r *round) findColdRuns(mayJoin func(left, right kv.GroupID) bool) (runs []coldRun, boundaryCount int) {
	d := r.Directory
	for first, end := 0, 0; first < len(d.Ranges); first = end {
		total := r.coldRanges[d.Ranges[first].ID]
		for end = first + 1; r.isMergeDue(end, 0) && mayJoin(d.Ranges[end-1].Group, d.Ranges[end].Group); end++ {
			total = total.addRange(r.coldRanges[d.Ranges[end].ID])
			if !r.isSmallAndCold(total) {
				break
			}
		}
		if end-first > 1 {
			span := kv.Span{Start: d.Ranges[first].Start, End: d.GetRangeSpan(end - 1).End}
			runs, boundaryCount = append(runs, coldRun{span, r.chooseRunTarget(d.Ranges[first:end])}), boundaryCount+end-first-1
		}
	}
	return runs, boundaryCount
}

// chooseRunTarget returns the group with most of the bytes of ranges. An empty range counts as one byte.
func (r *round) chooseRunTarget(ranges []directory.Range) kv.GroupID {
	groupBytes, target := map[kv.GroupID]uint64{}, ranges[0].Group
	for _, member := range ranges {
		groupBytes[member.Group] += r.coldRanges[member.ID].byteCount + 1
		if groupBytes[member.Group] > groupBytes[target] {
			target = member.Group
		}
	}
	return target
}

// searchColdRuns replaces coldRuns. Runs within one group cost nothing, so they never wait.
func (r *round) searchColdRuns() {
	d := r.Directory
	r.searchedAt, r.searchedVersion = r.now, d.Version
	mayMove := map[kv.GroupID]bool{}
	for _, id := range r.listRetainedGroups() {
		mayMove[id] = r.isStable(&r.next.Groups[id])
	}
	runs, boundaryCount := r.findColdRuns(func(left, right kv.GroupID) bool { return left == right || (mayMove[left] && mayMove[right]) })
	removableCount := 0
	for index := range d.Ranges {
		if d.Ranges[index].Origin != directory.BoundaryFixed {
			removableCount++
		}
	}
	if boundaryCount > 0 && boundaryCount*gatherShareDivisor < removableCount {
		runs, _ = r.findColdRuns(func(left, right kv.GroupID) bool { return left == right })
	}
	r.coldRuns = runs
}

// isRunPending is false once the run is one range, and if it has been split, has grown or has lost its target.
func (r *round) isRunPending(run coldRun) bool {
	d := r.Directory
	first, end := d.FindRangeIndexes(run.span)
	if end-first < 2 || r.next.Groups[run.target].IsRemoved() || r.merges[run.target] != nil {
		return false
	}
	for index := first; index < end; index++ {
		member := &d.Ranges[index]
		_, isCold := r.coldRanges[member.ID]
		if member.SplitVersion > r.searchedVersion || (index > first && member.Origin == directory.BoundaryFixed) || !isCold {
			return false
		}
	}
	return true
}

// gatherColdRuns starts the handovers that bring the ranges of each run to its target.
func (r *round) gatherColdRuns() {
	r.coldRuns = slices.DeleteFunc(r.coldRuns, func(run coldRun) bool { return r.now-r.searchedAt >= gatherTimeout || !r.isRunPending(run) })
	if len(r.coldRuns) == 0 && r.now-r.searchedAt >= runSearchInterval {
		r.searchColdRuns()
	}
	if len(r.coldRuns) == 0 {
		return
	}
	misplaced := map[kv.GroupID][]misplacedRange{}
	for _, run := range r.coldRuns {
		for index, end := r.Directory.FindRangeIndexes(run.span); index < end; index++ {
			if group := r.Directory.Ranges[index].Group; group != run.target {
				misplaced[group] = append(misplaced[group], misplacedRange{index, run.target})
			}
		}
	}
	// senders has the groups with ranges for each pair of triples, in the order of their IDs.
	senders := map[[2]triple][]kv.GroupID{}
	groups := slices.DeleteFunc(r.listRetainedGroups(), func(id kv.GroupID) bool { return len(misplaced[id]) == 0 })
	for _, id := range groups {
		for _, m := range misplaced[id] {
			if pair := r.getTriplePair(id, m.target); !slices.Contains(senders[pair], id) {
				senders[pair] = append(senders[pair], id)
			}
		}
	}
	for _, id := range groups {
		if r.isSettled(id) && r.isIdle(id) {
			r.forwardColdRanges(id, misplaced[id], senders)
		}
	}
}

func (r *round) getTriplePair(source, target kv.GroupID) [2]triple {
	return [2]triple{r.getSite(source).nodes, r.getFinalSite(target).nodes}
}

// forwardColdRanges starts at most one handover of source. The ranges for another triple first
// collect in the first of their senders, so that each pair of triples needs one temporary group.
func (r *round) forwardColdRanges(source kv.GroupID, ranges []misplacedRange, senders map[[2]triple][]kv.GroupID) {
	for _, first := range ranges {
		pair, receiver := r.getTriplePair(source, first.target), first.target
		isLocal := pair[0] == pair[1]
		if !isLocal && senders[pair][0] != source {
			receiver = senders[pair][0]
		} else if !isLocal && (len(senders[pair]) > 1 || !r.mayAddTemporaryGroup()) {
			continue
		}
		if (isLocal || r.getSite(receiver).nodes == pair[0]) && (!r.isSettled(receiver) || !r.isIdle(receiver)) {
			continue
		}
		var indexes []int
		for _, m := range ranges {
			if m.target == first.target || (!isLocal && r.getTriplePair(source, m.target) == pair) {
				indexes = append(indexes, m.index)
			}
		}
		r.transferRanges(source, receiver, r.getSite(source), indexes)
		return
	}
}

// mergeColdRuns merges the adjacent ranges of each run that have reached the same group.
func (r *round) mergeColdRuns() {
	ranges := r.next.Ranges
	// results has the statistics of each merged range, by its start, so that it need not become cold again.
	results := map[string]coldRange{}
	for _, run := range r.coldRuns {
		first, end := r.next.FindRangeIndexes(run.span)
		total := r.coldRanges[ranges[first].ID]
		for index := first + 1; index < end; index++ {
			if ranges[index].Group != ranges[index-1].Group || r.next.CheckMerge(index) != nil {
				first, total = index, r.coldRanges[ranges[index].ID]
				continue
			}
			total = total.addRange(r.coldRanges[ranges[index].ID])
			results[string(ranges[first].Start)] = total
			r.removedBoundaries = append(r.removedBoundaries, ranges[index].Start)
		}
	}
	if len(r.removedBoundaries) == 0 {
		return
	}
	r.recordEdit(r.next.RemoveBoundaries(r.removedBoundaries...))
	for start, total := range results {
		r.coldRanges[r.next.FindBoundary([]byte(start)).ID] = total
	}
}
