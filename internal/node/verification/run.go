package verification

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

const (
	// maxRoundCount bounds the rounds of a Run. A round after the first has the keys
	// that a handover has moved from a group before its pass to one after its pass.
	maxRoundCount = 10
	// maxObstacleCount bounds Report.Obstacles.
	maxObstacleCount = 100
)

// Run is one verification on demand. It checks the routes, and then runs passes without pauses, one per node at a time.
type Run struct {
	verifier    *Verifier
	resolution  Resolution
	done        func(Report)
	isCancelled atomic.Bool
	report      Report
	// uncheckedGroups existed at the start, and were not yet compared with the directory.
	// A later group gets its keys from one of them.
	uncheckedGroups []kv.GroupID
	// ignoredNodes are not called again, because handovers outdate the other responses during their timeout.
	ignoredNodes []kv.NodeID

	// remainingSpans are the keys that no ended pass has covered.
	remainingSpans kv.SpanSet
	// coveredSpans are those of the passes that have ended in this round.
	coveredSpans  []kv.Span
	roundCount    int
	pendingGroups []kv.GroupID
	passes        []*pass
	// isVerified has every group that got a pass, and is false until that has finished.
	isVerified map[kv.GroupID]bool
	// silentNodes have stalled a pass, so later passes leave them out.
	silentNodes []kv.NodeID
}

// StartRun verifies the routes, and the groups that have keys in spans. It calls done on
// the loop. Any goroutine may call it.
func (v *Verifier) StartRun(spans kv.SpanSet, choice Choice, done func(Report)) *Run {
	r := &Run{
		verifier: v, resolution: Resolution{Choice: choice, Spans: spans}, done: done, remainingSpans: spans,
		isVerified: map[kv.GroupID]bool{},
	}
	v.cache.RefreshDirectory(func(err error) {
		if err != nil {
			r.addObstacle("the directory may be outdated: %v", err)
		}
		for _, group := range v.loop.Directory.Groups {
			if group.ID != kv.SystemGroupID {
				r.uncheckedGroups = append(r.uncheckedGroups, group.ID)
			}
		}
		r.checkRoutes(v.loop.Now + stallTimeout)
	})
	return r
}

// Cancel ends the run after the pages in flight. Any goroutine may call it.
func (r *Run) Cancel() { r.isCancelled.Store(true) }

// GetProgress passes the counts so far to done, on the loop. Any goroutine may call it.
func (r *Run) GetProgress(done func(Report)) {
	r.verifier.loop.Post(func() { done(r.makeReport()) })
}

func (r *Run) makeReport() Report {
	report := r.report
	report.Differences = slices.Clone(report.Differences)
	for _, p := range r.passes {
		report.addResult(p.result)
	}
	report.GroupCount = len(r.isVerified)
	for _, isVerified := range r.isVerified {
		if isVerified {
			report.VerifiedGroupCount++
		}
	}
	return report
}

func (r *Run) addObstacle(format string, arguments ...any) {
	if len(r.report.Obstacles) < maxObstacleCount {
		r.report.Obstacles = append(r.report.Obstacles, fmt.Sprintf(format, arguments...))
	}
}

// checkRoutes repeats the check until it finds no difference and has covered all groups.
func (r *Run) checkRoutes(deadline time.Duration) {
	r.verifier.checkRoutes(r.ignoredNodes, func(check *routeCheck) {
		r.ignoredNodes = append(r.ignoredNodes, check.ignoredNodes...)
		routes := &r.report.Routes
		routes.MisroutedGroups = slices.Compact(slices.Sorted(slices.Values(slices.Concat(routes.MisroutedGroups, check.listMisroutedGroups()))))
		routes.HasDivergentCopies = routes.HasDivergentCopies || check.hasDivergentCopies
		routes.IsUnresolved = check.hasDifference()
		r.uncheckedGroups = slices.DeleteFunc(r.uncheckedGroups, func(group kv.GroupID) bool {
			return check.comparedGroups[group] || r.verifier.loop.Directory.Groups[group].IsRemoved()
		})
		isComplete := !routes.IsUnresolved && len(r.uncheckedGroups) == 0 && len(check.silentNodes) == 0
		if !isComplete && r.verifier.loop.Now < deadline && !r.isCancelled.Load() {
			r.verifier.runAfter(retryInterval, func() { r.checkRoutes(deadline) })
			return
		}
		if len(r.uncheckedGroups) > 0 {
			r.addObstacle("the routes of group_ids=%v: each lacks a leaseholder or is in a handover", r.uncheckedGroups)
		}
		if len(check.silentNodes) > 0 {
			r.addObstacle("the directories of node_ids=%v: they do not respond", check.silentNodes)
		}
		r.startRound()
	})
}

func (r *Run) startRound() {
	r.remainingSpans = r.remainingSpans.RemoveSpans(kv.MakeSpanSet(r.coveredSpans))
	r.coveredSpans = nil
	if r.remainingSpans.CountSpans() == 0 {
		r.done(r.makeReport())
		return
	}
	if r.roundCount == maxRoundCount || r.isCancelled.Load() {
		r.addObstacle("span_count=%d spans: they changed their group during each of round_count=%d rounds", r.remainingSpans.CountSpans(), r.roundCount)
		r.done(r.makeReport())
		return
	}
	r.roundCount++
	for _, span := range r.remainingSpans.ListSpans() {
		r.pendingGroups = slices.AppendSeq(r.pendingGroups, r.verifier.loop.Directory.IterateSpanGroups(span))
	}
	slices.Sort(r.pendingGroups)
	r.pendingGroups = slices.Compact(r.pendingGroups)
	for _, group := range r.pendingGroups {
		r.isVerified[group] = false
	}
	r.startPasses()
}

// startPasses starts those pending groups whose nodes are in no other pass.
func (r *Run) startPasses() {
	isBusy := map[kv.NodeID]bool{}
	markBusy := func(p *pass) {
		for _, node := range p.voters.listNodes() {
			isBusy[node] = true
		}
	}
	for _, p := range r.passes {
		markBusy(p)
	}
	r.pendingGroups = slices.DeleteFunc(r.pendingGroups, func(group kv.GroupID) bool {
		d := r.verifier.loop.Directory
		silentNodes := slices.DeleteFunc(slices.Clone(r.silentNodes), func(node kv.NodeID) bool { return d.Groups[group].FindReplica(node) == 0 })
		if len(silentNodes) > 1 {
			r.addGroupObstacle(group, describeSilentNode(silentNodes[0]))
			return true
		}
		if slices.ContainsFunc(d.Groups[group].Replicas, func(id kv.ReplicaID) bool { return isBusy[id.Node()] }) {
			return false
		}
		p := r.newPass(group, cmp.Or(silentNodes...))
		markBusy(p)
		r.passes = append(r.passes, p)
		r.verifier.loop.Post(p.resumePass)
		return true
	})
	if len(r.passes) == 0 {
		r.startRound()
	}
}

func (r *Run) addGroupObstacle(group kv.GroupID, obstacle string) {
	r.addObstacle("the rows of group_id=%d: %s", group, obstacle)
	r.coveredSpans = append(r.coveredSpans, r.verifier.loop.Directory.GetGroupSpans(group)...)
}

// newPass returns a pass that covers the keys which the group has during all its pages.
func (r *Run) newPass(group kv.GroupID, silentNode kv.NodeID) *pass {
	covered := []kv.Span{{}}
	var coveredGeneration *kv.HandoverID
	return r.verifier.newPass(group, passConfig{
		resolution: r.resolution, silentNode: silentNode, isCancelled: r.isCancelled.Load,
		observeGeneration: func(generation kv.HandoverID) bool {
			d := r.verifier.loop.Directory
			if coveredGeneration != nil && *coveredGeneration == generation {
				return true
			}
			if d.Groups[group].Generation != generation {
				return false
			}
			covered, _ = kv.MakeSpanSet(covered).Partition(d.GetGroupSpans(group))
			coveredGeneration = &generation
			return true
		},
		onEnd: func(p *pass) { r.endPass(p, covered) },
	})
}

func (r *Run) endPass(p *pass, covered []kv.Span) {
	r.passes = slices.DeleteFunc(r.passes, func(other *pass) bool { return other == p })
	r.report.addResult(p.result)
	switch node := p.voters.findSilentNode(); {
	case p.obstacle == "":
		r.isVerified[p.group] = true
		r.coveredSpans = append(r.coveredSpans, covered...)
	case r.verifier.loop.Directory.Groups[p.group].IsRemoved():
		delete(r.isVerified, p.group)
	case p.obstacle == describeSilentNode(node) && !slices.Contains(r.silentNodes, node):
		r.silentNodes, r.pendingGroups = append(r.silentNodes, node), append(r.pendingGroups, p.group)
	default:
		r.addGroupObstacle(p.group, p.obstacle)
	}
	r.startPasses()
}
