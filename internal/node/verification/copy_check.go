package verification

import (
	"bytes"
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
	// copyStepDuration is the time after which a step reports its progress.
	copyStepDuration = time.Second
	// The pages of a step double from digestPageBytes to maxCopyPageBytes while they take less than copyPageDuration.
	maxCopyPageBytes = 4 << 20
	copyPageDuration = 50 * time.Millisecond
	// maxPageAttemptCount covers a rise of the horizons, and the comparison that follows a repair.
	maxPageAttemptCount = 4
)

// The indexes of the two replicas in a copyStep's responses and listings.
const (
	copyIndex = iota
	referenceIndex
)

// copyStep compares a replica that has imported its rows with a reference, and adds the rows that it lacks.
type copyStep struct {
	replica.CopyCheck
	verifier *Verifier
	done     func(replica.CopyCheckResult)
	// responses are the latest of both replicas.
	responses []*response
	// isLegacy is set for a reference of v0.1.1 or earlier, which serves only the pages of a pass.
	isLegacy bool
	// cursor, listingEnd and end are as in a pass.
	cursor, listingEnd, end []byte
	pageBytes               uint64
	attemptCount            int
	startedAt               time.Duration
	repairedRowCount        int
	// knownDisputes are those that the copy had at the start of the step.
	knownDisputes dispute.Set
}

// CheckCopy runs one step, and passes its result to done.
func (v *Verifier) CheckCopy(check replica.CopyCheck, done func(replica.CopyCheckResult)) {
	s := &copyStep{
		CopyCheck: check, verifier: v, done: done, cursor: check.Keys.Lower, listingEnd: check.Keys.Lower, pageBytes: digestPageBytes, startedAt: v.loop.Now,
		end: check.Keys.Intersect(rowcodec.Bounds{Lower: check.Keys.Lower, Upper: rowcodec.MakeChangeBounds(0, check.Threshold).Upper}).Upper,
	}
	s.callReplicas(func(int) request { return request{generation: capabilityProbe} }, func() {
		s.isLegacy = !s.responses[referenceIndex].isExtended
		s.inheritDifference(func() { s.exchangeDisputes(s.compareNextPage) })
	})
}

// inheritDifference gives a learner the difference of its reference, since it may lead the group before the next pass. It then calls done.
func (s *copyStep) inheritDifference(done func()) {
	// Only a replica with a difference lists the learners after the voters.
	own, reference := s.responses[copyIndex].state.Voters, s.responses[referenceIndex].state.Voters
	if s.HasDifference || slices.Index(reference, s.Copy) < len(own) {
		done()
		return
	}
	s.callReplicas(func(index int) request {
		if index == referenceIndex {
			return request{}
		}
		// With an ObservedAt of zero, the verdict of any pass takes precedence.
		return request{verdict: &replica.Verdict{HasDifference: true}}
	}, done)
}

func (s *copyStep) endStep(status replica.CopyCheckStatus) {
	if s.repairedRowCount > 0 {
		s.verifier.loop.Logger.Error("a copy lacked rows, which were added before it served; see 'parakv verify'",
			"group", s.Group, "reference", s.Reference.Node(), "repaired_row_count", s.repairedRowCount)
	}
	end := rowcodec.GetPrefix(s.cursor)
	if rowcodec.CompareKeys(s.cursor, s.end) >= 0 {
		end = s.Keys.Upper
	}
	s.done(replica.CopyCheckResult{End: end, Status: status})
}

// callReplicas calls onResponses only if both replicas respond, and the reference has applied the gaps.
func (s *copyStep) callReplicas(makeRequest func(index int) request, onResponses func()) {
	options := callOptions{timeout: s.Timeout, endsOnSuspicion: true}
	s.verifier.callNodesWith(options, []kv.NodeID{s.Copy.Node(), s.Reference.Node()}, func(index int) request {
		r := makeRequest(index)
		r.group = s.Group
		return r
	}, func(responses []*response) {
		s.responses = responses
		if slices.Contains(responses, nil) {
			s.endStep(replica.CopyCheckTimedOut)
			return
		}
		own, reference := &responses[copyIndex].state, &responses[referenceIndex].state
		if own.ID != s.Copy || reference.ID != s.Reference || reference.AppliedIndex < s.Gaps[len(s.Gaps)-1].Last.Index {
			s.endStep(replica.CopyCheckRefused)
			return
		}
		onResponses()
	})
}

func (s *copyStep) compareNextPage() {
	hasAdvanced := rowcodec.CompareKeys(rowcodec.GetPrefix(s.cursor), s.Keys.Lower) > 0
	s.attemptCount++
	switch {
	case rowcodec.CompareKeys(s.cursor, s.end) >= 0 || hasAdvanced && s.verifier.loop.Now-s.startedAt >= copyStepDuration:
		s.endStep(replica.CopyCheckAdvanced)
	case s.attemptCount > maxPageAttemptCount:
		s.endStep(replica.CopyCheckRefused)
	case rowcodec.CompareKeys(s.cursor, s.makeWindow().AlignKey(s.listingEnd)) < 0:
		s.compareRows()
	default:
		s.compareDigests(s.end)
	}
}

func (s *copyStep) advanceCursor(end []byte) {
	s.cursor, s.attemptCount = bytes.Clone(end), 0
	s.compareNextPage()
}

// makeWindow selects every row that a stream may have brought. Unlike that of a pass, it can have rows
// that one replica has yet to write. The copy thereby waits for no lock, which only a leaseholder could resolve.
func (s *copyStep) makeWindow() mvcc.Window {
	own, reference := &s.responses[copyIndex].state, &s.responses[referenceIndex].state
	window := mvcc.Window{Floors: own.Horizons.Merge(reference.Horizons), Ceiling: s.Threshold}
	window.Floors.History = max(getCollectionLimit(own), getCollectionLimit(reference))
	if s.isLegacy {
		window.Ceiling = max(s.Threshold, 1) - 1 // The complete timestamp of an idle group is its threshold.
	}
	window.Ceiling = max(window.Ceiling, window.Floors.History)
	return window
}

// readPages passes both pages to onRead, with the lower of their ends.
func (s *copyStep) readPages(page mvcc.PageRequest, onRead func(window mvcc.Window, own, reference *mvcc.Page, end []byte)) {
	page.Window = s.makeWindow()
	page.Start, page.End, page.LastDeadline = page.AlignKey(s.cursor), page.AlignKey(page.End), page.Ceiling
	if !s.isLegacy {
		page.LastDeadline, page.SelectsOutcomesByCommit = hlc.MaxTimestamp, true
		// Otherwise a key list may have deleted an older row, or have failed to.
		if page.Floors.Deletion < s.Since {
			page.Since = s.Since
		}
	}
	s.callReplicas(func(index int) request {
		r := request{generation: s.Generation, page: &page}
		if index == copyIndex {
			r.copyCheck = &copyCheckRequest{}
		} else if !s.isLegacy {
			r.copyCheck = &copyCheckRequest{gaps: s.Gaps}
		}
		return r
	}, func() {
		if slices.ContainsFunc(s.responses, func(r *response) bool { return !r.isServed || r.page == nil }) {
			s.retryPage()
			return
		}
		own, reference := s.responses[copyIndex].page, s.responses[referenceIndex].page
		onRead(page.Window, own, reference, slices.MinFunc([][]byte{own.End, reference.End}, rowcodec.CompareKeys))
	})
}

// retryPage repeats a refused request only if a new window may help.
func (s *copyStep) retryPage() {
	if slices.ContainsFunc(s.responses, func(r *response) bool { return !r.isServed && r.state.Obstacle != "" }) {
		s.endStep(replica.CopyCheckRefused)
	} else {
		s.compareNextPage()
	}
}

func (s *copyStep) compareDigests(maxEnd []byte) {
	requestedAt := s.verifier.loop.Now
	s.readPages(mvcc.PageRequest{End: maxEnd, MaxBytes: s.pageBytes}, func(_ mvcc.Window, own, reference *mvcc.Page, end []byte) {
		switch {
		case !bytes.Equal(own.End, reference.End):
			s.compareDigests(end)
		case !bytes.Equal(own.Digest, reference.Digest):
			s.listingEnd = end
			s.compareRows()
		default:
			if !s.isLegacy && s.verifier.loop.Now-requestedAt < copyPageDuration {
				s.pageBytes = min(2*s.pageBytes, maxCopyPageBytes)
			}
			s.advanceCursor(end)
		}
	})
}

func (s *copyStep) compareRows() {
	observedAt := s.verifier.loop.Clock.Now() // It precedes any repair that the pages lack.
	s.readPages(mvcc.PageRequest{End: s.listingEnd, MaxBytes: listingPageBytes, ListsRows: true}, func(window mvcc.Window, own, reference *mvcc.Page, end []byte) {
		ownState, referenceState := &s.responses[copyIndex].state, &s.responses[referenceIndex].state
		listings := []listing{
			copyIndex:      {node: s.Copy.Node(), rows: own.Rows, deletionHorizon: ownState.Horizons.Deletion},
			referenceIndex: {node: s.Reference.Node(), rows: reference.Rows, deletionHorizon: referenceState.Horizons.Deletion},
		}
		// An old row that only the reference has was omitted by a stream, or the reference has missed its deletion. It counts
		// as omitted once the other reference has differed too, unless the copy had it before or the reference is unchecked.
		if s.IsLastResort && !referenceState.HasRowGaps {
			listings[copyIndex].deletionHorizon = min(ownState.Horizons.Deletion, s.Since)
		}
		if !s.responses[copyIndex].hasDisputes && !s.responses[referenceIndex].hasDisputes {
			// Since is at the oldest lock before the gap, so the copy may have had later commits too. A new replica had none.
			if s.KeepsUnlistedKeys && s.Since > 0 {
				listings[copyIndex].keptBelow = hlc.MaxTimestamp
			}
			// The reference's own check shows which of its rows are disputes.
			if referenceState.HasRowGaps {
				listings[referenceIndex].keptBelow = hlc.MaxTimestamp
			}
		}
		plan := planRepair(window, end, listings, Resolution{}, agreedVersion{})
		complete := min(ownState.Complete, referenceState.Complete)
		isEqual := plan.countAdditions()+len(plan.unresolved) == 0
		switch {
		case !isEqual && window.Floors.History >= complete:
			s.endStep(replica.CopyCheckRefused) // One replica may have collected a deletion that the other has yet to apply.
		case len(plan.unresolved) > 0 || countRowsBelow(plan.additions[referenceIndex], complete) > 0:
			s.reportDifference(plan, complete, observedAt)
		case len(plan.additions[copyIndex]) > 0:
			s.addRows(plan, complete)
		default:
			s.advanceCursor(end)
		}
	})
}

// countRowsBelow counts the rows that a replica with that complete timestamp must have.
func countRowsBelow(rows []mvcc.StoredRow, complete hlc.Timestamp) (rowCount int) {
	for _, row := range rows {
		if key, _ := rowcodec.DecodeRowKey(row.Key); key.Timestamp < complete { // Decoding the listing has validated it.
			rowCount++
		}
	}
	return rowCount
}

// addRows then compares the page again. A row at or above complete may be that of a later entry, so it is no sign of a defect.
func (s *copyStep) addRows(plan *repairPlan, complete hlc.Timestamp) {
	repair := &repairRequest{rows: plan.additions[copyIndex], floor: plan.window.Floors.History, horizons: s.responses[copyIndex].state.Horizons}
	s.callReplicas(func(index int) request {
		if index == referenceIndex {
			return request{}
		}
		return request{generation: s.Generation, repair: repair, copyCheck: &copyCheckRequest{}}
	}, func() {
		if rowCount := countRowsBelow(repair.rows, complete); rowCount > 0 && s.responses[copyIndex].isServed {
			s.verifier.loop.Metrics.Count(metrics.DigestDiffered)
			s.verifier.loop.Metrics.Add(metrics.RowRepaired, uint64(rowCount))
			s.repairedRowCount += rowCount
		}
		s.compareNextPage()
	})
}

// reportDifference leaves the decision to another reference, or to a pass, which then includes the copy.
func (s *copyStep) reportDifference(plan *repairPlan, complete, observedAt hlc.Timestamp) {
	loop := s.verifier.loop
	loop.Metrics.Count(metrics.DigestDiffered)
	if !s.HasDifference {
		loop.Logger.Error("a copy differs from another replica, and serves only once it equals one; see 'parakv verify'", "group", s.Group, "reference", s.Reference.Node())
	}
	members, verdict := makeVoterSet(s.Members), &replica.Verdict{ObservedAt: observedAt, HasDifference: true}
	if countRowsBelow(plan.additions[referenceIndex], complete) > 0 {
		verdict.IncompleteReplicas = []kv.ReplicaID{s.Reference}
	}
	s.verifier.callNodes(members.listNodes(), func(index int) request {
		return request{group: s.Group, verdict: verdict, disputes: s.makeDisputeAddition(plan, complete, s.Members[index] == s.Reference)}
	}, func([]*response) {})
	s.endStep(replica.CopyCheckDiffered)
}
