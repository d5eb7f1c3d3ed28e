package verification

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/replication/replica"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/transaction/dispute"
)

const (
	// digestPageBytes of rows take a replica 1 to 2 ms of a core.
	digestPageBytes = 256 << 10
	// listingPageBytes is smaller, because the rows share a connection with the heartbeats.
	listingPageBytes = 64 << 10
)

// passConfig is the part of a pass that its owner controls.
type passConfig struct {
	resolution Resolution
	// getPagePause returns the pause after a page, whose pageTimestamp follows the pass's. With nil, there is none.
	getPagePause func(p *pass, pageTimestamp hlc.Timestamp) time.Duration
	// observeGeneration, if set, precedes each page. It returns false to delay the page.
	observeGeneration func(kv.HandoverID) bool
	// isCancelled, if set, makes the pass stall.
	isCancelled func() bool
	// silentNode, if set, is left out. The pass then always ends with an obstacle. Unless it is a first pass, it
	// compares the other voters only if none of them can serve, because no voter can be replaced meanwhile.
	silentNode  kv.NodeID
	isFirstPass bool
	// onEnd is called when the pass has finished, or has stalled with pass.obstacle.
	onEnd func(*pass)
}

// pass compares and repairs the rows of one group, from the first key to the last.
type pass struct {
	passConfig
	verifier *Verifier
	group    kv.GroupID
	voters   voterSet
	// cursor is the Pebble key of the next page. Up to listingEnd, the digests have differed.
	cursor, listingEnd []byte
	// startedAt is the cluster time of the pass's start.
	startedAt hlc.Timestamp
	// end follows the changes up to startedAt. Later ones may arrive faster than it reads.
	end []byte
	// pageTimestamp is the mvcc.Page.FirstKeyTimestamp of this node's latest page.
	pageTimestamp hlc.Timestamp
	// agreed is that of the latest listing.
	agreed agreedVersion
	// countedCursor starts the last page whose repairs are in result.
	countedCursor []byte
	// repairedRuns has the incarnation of each node with repairs that a restart would lose.
	repairedRuns map[kv.NodeID]uint32
	verdict      replica.Verdict
	result       RowResult
	// lacksDisputes is set if a difference was found before the cluster recorded disputes.
	lacksDisputes bool
	// hasKeptRows is set if any plan since the first key had it.
	hasKeptRows bool
	// decidedRows are those that the pass has repaired with a Choice. A retry or a repetition finds the replicas equal there.
	decidedRows dispute.Set
	// remainingDisputeCount is that of the decided keys before the latest repetition, or zero.
	remainingDisputeCount int
	// progressAt is when the cursor last moved, and retryCount counts the failed attempts since.
	progressAt time.Duration
	retryCount int
	// obstacle is the reason for the last failed attempt. It is empty in a finished pass.
	obstacle string
}

func (v *Verifier) newPass(group kv.GroupID, config passConfig) *pass {
	p := &pass{passConfig: config, verifier: v, group: group}
	p.voters = p.selectVoters(v.listReplicas(group))
	p.resetCursor()
	return p
}

func (v *Verifier) listReplicas(group kv.GroupID) []kv.ReplicaID {
	return slices.Sorted(slices.Values(v.loop.Directory.Groups[group].Replicas))
}

// isOmitted also applies to a suspected learner under V15, because both nodes of a move are in one zone.
func (p *pass) isOmitted(id kv.ReplicaID) bool {
	return id.Node() == p.silentNode || p.isFirstPass && p.silentNode != 0 && p.verifier.isSuspectedLearner(p.group, id)
}

func (p *pass) selectVoters(ids []kv.ReplicaID) voterSet {
	voters := makeVoterSet(slices.DeleteFunc(slices.Clone(ids), p.isOmitted))
	voters.lacksLeaseholder = p.silentNode != 0 && !p.isFirstPass
	if p.isFirstPass {
		voters.members = ids
	}
	return voters
}

func (p *pass) resetCursor() {
	p.cursor, p.listingEnd = mvcc.StartOfRows, mvcc.StartOfRows
	p.repairedRuns, p.agreed = map[kv.NodeID]uint32{}, agreedVersion{}
	p.lacksDisputes, p.hasKeptRows = false, false
	p.result = RowResult{RepairedRowCount: p.result.RepairedRowCount}
	p.startedAt = p.verifier.loop.Clock.Now()
	p.verdict.ObservedAt = p.startedAt
	p.end = rowcodec.MakeChangeBounds(0, p.startedAt).Upper
}

// resumePass starts a new pass, or continues a stalled one.
func (p *pass) resumePass() {
	p.progressAt, p.retryCount = p.verifier.loop.Now, 0
	p.startNextStep()
}

func (p *pass) startNextStep() {
	switch {
	case p.verifier.loop.Directory.Groups[p.group].IsRemoved():
		p.endPass("the group was removed")
	case p.isCancelled != nil && p.isCancelled():
		p.endPass("the verification was cancelled")
	case p.voters.describeObstacle() != "":
		p.callVoters(func(int) request { return request{generation: capabilityProbe} }, p.awaitComparableState)
	case bytes.Equal(p.cursor, p.end):
		p.finishPass()
	case p.observeGeneration != nil && !p.observeGeneration(p.voters.getGeneration()):
		// Either side may be the outdated one, so the voters are asked again.
		p.callVoters(func(int) request { return request{} }, func() { p.retryStep("the directory and the group have different latest handovers") })
	case rowcodec.CompareKeys(p.cursor, p.voters.makeWindow().AlignKey(p.listingEnd)) < 0:
		p.compareRows()
	default:
		p.compareDigests(p.end)
	}
}

func (p *pass) awaitComparableState() {
	hasBegun := !bytes.Equal(p.cursor, mvcc.StartOfRows)
	switch obstacle := p.voters.describeObstacle(); {
	case p.voters.lacksLeaseholder && !hasBegun && slices.ContainsFunc(p.voters.responses, func(r *response) bool { return !r.state.HasRowGaps }):
		p.endPass(describeSilentNode(p.silentNode))
	case obstacle != "":
		p.retryStep(obstacle)
	default:
		p.startNextStep()
	}
}

// retryStep makes every other retry at once, while the horizons of the latest responses are still current.
func (p *pass) retryStep(obstacle string) {
	p.retryCount++
	switch {
	case p.retryCount%2 == 1:
		p.startNextStep()
	case p.verifier.loop.Now-p.progressAt >= stallTimeout:
		p.endPass(obstacle)
	default:
		p.verifier.runAfter(retryInterval*time.Duration(min(p.retryCount/2, maxRetryFactor)), p.startNextStep)
	}
}

func (p *pass) endPass(obstacle string) {
	p.obstacle = obstacle
	p.onEnd(p)
}

// callVoters calls onServed if every voter has served its request, and otherwise retries the step.
func (p *pass) callVoters(makeRequest func(index int) request, onServed func()) {
	p.verifier.callNodes(p.voters.listNodes(), func(index int) request {
		r := makeRequest(index)
		r.group = p.group
		return r
	}, func(responses []*response) {
		p.voters.responses = responses
		if obstacle := p.observeResponses(); obstacle != "" {
			p.retryStep(obstacle)
		} else {
			onServed()
		}
	})
}

// observeResponses returns why the latest responses do not complete a step, or the empty string.
func (p *pass) observeResponses() string {
	latest := p.voters.findLatestVoters()
	if len(latest) == 0 {
		latest = p.verifier.listReplicas(p.group)
	}
	if next := p.selectVoters(latest); len(next.ids) > 0 && !slices.Equal(next.ids, p.voters.ids) {
		p.voters, p.decidedRows = next, dispute.Set{}
		p.resetCursor()
		return "the voters have changed"
	}
	for index, r := range p.voters.responses {
		node := p.voters.ids[index].Node()
		if incarnation, isRepaired := p.repairedRuns[node]; r != nil && isRepaired && r.incarnation != incarnation {
			p.resetCursor()
			return fmt.Sprintf("node_id=%d has restarted before its repairs were durable", node)
		}
		if r != nil && r.hasUnflushedRepair {
			p.repairedRuns[node] = r.incarnation
		}
	}
	index := slices.IndexFunc(p.voters.responses, func(r *response) bool { return r == nil || !r.isServed })
	if index < 0 {
		return ""
	}
	if obstacle := p.voters.describeObstacle(); obstacle != "" {
		return obstacle
	}
	return fmt.Sprintf("the disk of node_id=%d is full or too slow", p.voters.ids[index].Node())
}

// readPages passes each voter's page to onRead, with the lowest of their ends.
func (p *pass) readPages(page mvcc.PageRequest, onRead func(window mvcc.Window, pages []*mvcc.Page, end []byte)) {
	page.Window, page.LastDeadline = p.voters.makeWindow(), p.startedAt
	page.Start, page.End = page.AlignKey(p.cursor), page.AlignKey(page.End)
	pageRequest := request{generation: p.voters.getGeneration(), page: &page}
	if p.voters.lacksLeaseholder {
		pageRequest.copyCheck = &copyCheckRequest{} // Each voter has reported row gaps, so none runs v0.1.1.
	}
	p.callVoters(func(int) request { return pageRequest }, func() {
		var pages []*mvcc.Page
		for _, r := range p.voters.responses {
			pages = append(pages, r.page)
		}
		if slices.Contains(pages, nil) {
			p.retryStep("a response lacks its page")
			return
		}
		shortest := slices.MinFunc(pages, func(left, right *mvcc.Page) int { return rowcodec.CompareKeys(left.End, right.End) })
		onRead(page.Window, pages, shortest.End)
	})
}

func (p *pass) compareDigests(maxEnd []byte) {
	p.readPages(mvcc.PageRequest{End: maxEnd, MaxBytes: digestPageBytes}, func(window mvcc.Window, pages []*mvcc.Page, end []byte) {
		switch {
		case slices.ContainsFunc(pages, func(page *mvcc.Page) bool { return !bytes.Equal(page.End, end) }):
			// Equal replicas end at different keys if one has more garbage to skip.
			p.compareDigests(end)
		case slices.ContainsFunc(pages, func(page *mvcc.Page) bool { return !bytes.Equal(page.Digest, pages[0].Digest) }):
			p.verifier.loop.Metrics.Count(metrics.DigestDiffered)
			p.listingEnd = end
			p.rewindToKeyStart()
			p.startNextStep()
		default:
			p.finishPage(p.voters, end, &repairPlan{
				window: window, resolution: p.resolution, agreed: p.agreed, rowCount: pages[0].RowCount, byteCount: pages[0].ByteCount,
			})
		}
	})
}

func (p *pass) compareRows() {
	p.readPages(mvcc.PageRequest{End: p.listingEnd, MaxBytes: listingPageBytes, ListsRows: true}, func(window mvcc.Window, pages []*mvcc.Page, end []byte) {
		compared := p.voters
		listings := make([]listing, len(pages))
		for index, page := range pages {
			listings[index] = listing{node: compared.ids[index].Node(), rows: page.Rows, deletionHorizon: compared.responses[index].state.Horizons.Deletion}
			if compared.responses[index].state.HasRowGaps && !compared.lacksLeaseholder && !compared.hasDisputes() {
				listings[index].keptBelow = hlc.MaxTimestamp
			}
		}
		plan := planRepair(window, end, listings, p.resolution, p.agreed)
		p.hasKeptRows = p.hasKeptRows || plan.hasKeptRows
		finishPage := func() { p.finishPage(compared, end, plan) }
		if plan.countAdditions() == 0 && len(plan.unresolved) == 0 {
			finishPage()
			return
		}
		p.recordDifference(plan)
		p.callVoters(func(index int) request {
			return request{verdict: &p.verdict, disputes: p.makeDisputeAddition(plan, index)}
		}, func() { p.sendRepairs(compared, plan, finishPage) })
	})
}

func (p *pass) recordDifference(plan *repairPlan) {
	loop := p.verifier.loop
	if !p.verdict.HasDifference {
		loop.Logger.Error("the replicas of a group differ; see 'parakv verify'", "group", p.group, "nodes", p.voters.listNodes())
	}
	p.verdict.HasDifference, p.verdict.ObservedAt = true, loop.Clock.Now()
	p.lacksDisputes = p.lacksDisputes || !p.verifier.recordsDisputes()
	// An incomplete voter with an exhausted disk is replaced. A decision must not cause that, since the voter may have the last copy of a later row.
	for index, id := range p.voters.ids {
		if plan.isIncomplete[index] && !slices.Contains(p.verdict.IncompleteReplicas, id) {
			p.verdict.IncompleteReplicas = append(p.verdict.IncompleteReplicas, id)
		}
	}
}

// sendRepairs counts the rows before they are confirmed, since a retry no longer finds those that were stored.
func (p *pass) sendRepairs(compared voterSet, plan *repairPlan, done func()) {
	if !bytes.Equal(p.countedCursor, p.cursor) {
		p.countedCursor = p.cursor
		p.result.RepairedRowCount += uint64(plan.countAdditions())
	}
	if p.resolution.Choice != KeepNeither {
		p.decidedRows, _ = p.decidedRows.ApplyUpdate(dispute.Update{Added: slices.Concat(plan.repairDisputes...)})
	}
	p.callVoters(func(index int) request {
		if len(plan.additions[index]) == 0 {
			return request{}
		}
		repair := &repairRequest{rows: plan.additions[index], floor: plan.window.Floors.History, horizons: compared.responses[index].state.Horizons}
		return request{generation: compared.getGeneration(), repair: repair}
	}, func() {
		// A waiting copy may have reported these rows meanwhile, and the final verdict must follow that report.
		if plan.countAdditions() > 0 {
			p.verdict.ObservedAt = p.verifier.loop.Clock.Now()
		}
		done()
	})
}

// finishPage requires that the repairs of plan are stored. compared has the responses with the page.
func (p *pass) finishPage(compared voterSet, end []byte, plan *repairPlan) {
	p.replaceDisputes(compared, end, plan, func() {
		p.result.addPlan(p.group, plan)
		p.agreed = plan.agreed
		p.advanceCursor(end, compared.getPageTimestamp())
	})
}

func (p *pass) advanceCursor(end []byte, pageTimestamp hlc.Timestamp) {
	var pause time.Duration
	if p.getPagePause != nil {
		pause, p.pageTimestamp = p.getPagePause(p, pageTimestamp), pageTimestamp
	}
	p.cursor, p.progressAt, p.retryCount = bytes.Clone(end), p.verifier.loop.Now, 0
	p.verifier.runAfter(pause, p.startNextStep)
}

// finishPass makes the repairs durable, and only then lifts the verdict's restrictions.
func (p *pass) finishPass() {
	if p.voters.hasUnflushedRepair() {
		p.callVoters(func(index int) request { return request{needsFlush: p.voters.responses[index].hasUnflushedRepair} }, p.repeatOrSendFinalVerdict)
	} else {
		p.repeatOrSendFinalVerdict()
	}
}

func (p *pass) repeatOrSendFinalVerdict() {
	p.checkDisputes(func(areCurrent bool) {
		if areCurrent {
			p.sendFinalVerdict()
			return
		}
		p.resetCursor()
		p.startNextStep()
	})
}

func (p *pass) sendFinalVerdict() {
	if p.silentNode != 0 {
		p.endPass(describeSilentNode(p.silentNode)) // That node may still differ.
		return
	}
	final := replica.Verdict{ObservedAt: p.verdict.ObservedAt + 1, HasDifference: p.result.UnresolvedRowCount > 0, IsFinal: true}
	p.callVoters(func(int) request { return request{verdict: &final} }, func() {
		if p.verdict.HasDifference {
			p.verifier.loop.Logger.Warn("compared the replicas of a group", "group", p.group,
				"repaired_row_count", p.result.RepairedRowCount, "unresolved_row_count", p.result.UnresolvedRowCount)
		}
		p.verifier.loop.Metrics.Count(metrics.GroupVerified)
		p.endPass("")
	})
}
