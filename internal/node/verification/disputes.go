package verification

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/transaction/dispute"
)

// This file tells each replica which of its rows may be wrong (V9, V10).

func (v *Verifier) recordsDisputes() bool { return v.loop.Version.HasGate(clusterversion.DisputedRows) }

// agreedVersion is the latest compared version that is not unresolved. The versions of a key
// are compared from the newest on, so it hides the following ones from all reads at or above it.
type agreedVersion struct {
	// prefix is that of the latest compared key, and timestamp is zero until that key has such a version.
	prefix    []byte
	timestamp hlc.Timestamp
}

// observeRow follows the comparison of each row. additionCounts are the lengths of p.additions before it.
func (p *repairPlan) observeRow(rowKey []byte, key rowcodec.RowKey, isUnresolved bool, additionCounts []int) {
	if prefix := rowcodec.GetPrefix(rowKey); !bytes.Equal(prefix, p.agreed.prefix) {
		p.agreed = agreedVersion{prefix: bytes.Clone(prefix)}
	}
	through := hlc.MaxTimestamp
	if p.agreed.timestamp != 0 {
		through = p.agreed.timestamp - 1
	}
	makeDispute := func() dispute.Dispute {
		if key.Space == rowcodec.KeyspaceOutcome {
			return dispute.MakeOutcomeDispute(rowKey, key.Timestamp)
		}
		return dispute.MakeDispute(rowKey, through)
	}
	if isUnresolved {
		p.unresolvedDisputes = append(p.unresolvedDisputes, makeDispute())
		return
	}
	for index, rows := range p.additions {
		if len(rows) > additionCounts[index] {
			p.repairDisputes[index] = append(p.repairDisputes[index], makeDispute())
		}
	}
	p.agreed.timestamp = key.Timestamp
}

// rewindToKeyStart precedes a listing, which needs the newer versions of its first key.
func (p *pass) rewindToKeyStart() {
	if prefix := rowcodec.GetPrefix(p.cursor); rowcodec.AllVersions.Contains(prefix) && !bytes.Equal(prefix, p.agreed.prefix) {
		p.cursor = prefix
	}
}

// labelDisputes returns a copy of disputes that names the compared members.
func labelDisputes(disputes []dispute.Dispute, members []kv.ReplicaID) []dispute.Dispute {
	labeled, digest := slices.Clone(disputes), computeMemberDigest(members)
	for index := range labeled {
		labeled[index].MemberDigest = digest
	}
	return labeled
}

func computeMemberDigest(members []kv.ReplicaID) uint64 {
	return binary.BigEndian.Uint64(computeDigest(fmt.Append(nil, slices.Sorted(slices.Values(members)))))
}

// makeDisputeAddition returns the disputes of the voter at index until its repair, or nil.
func (p *pass) makeDisputeAddition(plan *repairPlan, index int) *disputeRequest {
	if !p.verifier.recordsDisputes() {
		return nil
	}
	added := labelDisputes(slices.Concat(plan.unresolvedDisputes, plan.repairDisputes[index]), p.voters.members)
	return &disputeRequest{update: dispute.Update{Added: added}, needsFlush: len(plan.unresolvedDisputes) > 0}
}

// replaceDisputes ends the disputes of the page up to end that plan has repaired or not found, and then calls done. It
// adds those that remain without a difference to plan. compared has the responses with the page.
func (p *pass) replaceDisputes(compared voterSet, end []byte, plan *repairPlan, done func()) {
	page := rowcodec.Bounds{Lower: p.cursor, Upper: end}
	if !p.verifier.recordsDisputes() || page.IsEmpty() || !p.voters.hasDisputes() {
		done()
		return
	}
	update := dispute.Update{
		Compared: []rowcodec.Bounds{page}, Decided: plan.listDecidedBounds(page, p.decidedRows), MemberDigest: computeMemberDigest(compared.ids),
		Ceiling: plan.window.Ceiling, Added: labelDisputes(plan.unresolvedDisputes, compared.members),
	}
	p.callVoters(func(index int) request {
		return request{disputes: &disputeRequest{update: update, comparedIncarnation: compared.responses[index].incarnation, listedKeys: &page}}
	}, func() {
		plan.addOrphanedDisputes(update, p.voters.responses)
		done()
	})
}

// listDecidedBounds returns the rows in page that p repairs, or that the operator keeps. KeepDeletions
// decides only through repairs, because it deletes no row that all replicas have. decidedRows has those of earlier plans.
func (p *repairPlan) listDecidedBounds(page rowcodec.Bounds, decidedRows dispute.Set) (decided []rowcodec.Bounds) {
	for _, keys := range rowcodec.MakeVersionBounds(p.resolution.Spans.ListSpans()) {
		keys = keys.Intersect(page)
		switch {
		case keys.IsEmpty():
		case p.resolution.Choice == KeepRows:
			decided = append(decided, keys)
		default:
			for _, repaired := range decidedRows.SelectOverlapping(keys).ListDisputes() {
				decided = append(decided, repaired.Keys.Intersect(keys))
			}
		}
	}
	for _, repaired := range slices.Concat(p.repairDisputes...) {
		decided = append(decided, repaired.Keys)
	}
	if len(decided) == 0 {
		return nil
	}
	return rowcodec.MergeBounds(decided)
}

// addOrphanedDisputes reports as unresolved what the responses to update still list, although the present replicas agree.
func (p *repairPlan) addOrphanedDisputes(update dispute.Update, responses []*response) {
	var remaining dispute.Set
	for _, r := range responses {
		remaining, _ = remaining.ApplyUpdate(dispute.Update{Added: r.disputes.ListDisputes()})
	}
	found, _ := dispute.Set{}.ApplyUpdate(dispute.Update{Added: update.Added})
	for _, d := range remaining.ListDisputes() {
		if update.IsOrphaned(d) && update.Compared[0].Contains(d.Keys.Lower) && found.SelectOverlapping(d.Keys).IsEmpty() {
			p.unresolved = append(p.unresolved, Difference{Key: rowcodec.TrimPrefix(rowcodec.GetPrefix(d.Keys.Lower)), Timestamp: d.Newest})
		}
	}
}

// checkDisputes follows the last page. areCurrent is false if another round over all pages may add or end a dispute (V12 to V14).
func (p *pass) checkDisputes(done func(areCurrent bool)) {
	if p.lacksDisputes && p.verifier.recordsDisputes() || p.hasKeptRows && p.voters.hasDisputes() {
		done(false)
		return
	}
	if p.resolution.Choice == KeepNeither || p.result.RepairedRowCount == 0 || !p.voters.hasDisputes() {
		done(true)
		return
	}
	p.callVoters(func(int) request { return request{disputes: &disputeRequest{listedKeys: &rowcodec.AllVersions}} }, func() {
		previousCount := p.remainingDisputeCount
		p.remainingDisputeCount = 0
		for _, keys := range rowcodec.MakeVersionBounds(p.resolution.Spans.ListSpans()) {
			for _, r := range p.voters.responses {
				p.remainingDisputeCount += len(r.disputes.SelectOverlapping(keys).ListDisputes())
			}
		}
		done(p.remainingDisputeCount == 0 || previousCount > 0 && p.remainingDisputeCount >= previousCount)
	})
}

func (s *voterSet) hasDisputes() bool {
	return slices.ContainsFunc(s.responses, func(r *response) bool { return r != nil && r.hasDisputes })
}

// exchangeDisputes gives the copy and its reference each other's, because they are about to have the same rows. It then calls done.
func (s *copyStep) exchangeDisputes(done func()) {
	if !s.responses[copyIndex].hasDisputes && !s.responses[referenceIndex].hasDisputes {
		done()
		return
	}
	s.callReplicas(func(int) request { return request{disputes: &disputeRequest{listedKeys: &rowcodec.AllRows}} }, func() {
		// A replica does not get the disputes that it has listed, because a pass may end them meanwhile.
		own, reference := s.responses[copyIndex].disputes, s.responses[referenceIndex].disputes
		s.knownDisputes = own
		added := [][]dispute.Dispute{copyIndex: own.ListMissing(reference), referenceIndex: reference.ListMissing(own)}
		s.callReplicas(func(index int) request {
			return request{disputes: &disputeRequest{update: dispute.Update{Added: added[index]}, needsFlush: true}}
		}, done)
	})
}

// makeDisputeAddition returns the disputes that plan shows for a member, or nil. A row at or above complete may be that of a later entry.
func (s *copyStep) makeDisputeAddition(plan *repairPlan, complete hlc.Timestamp, isReference bool) *disputeRequest {
	if !s.verifier.recordsDisputes() {
		return nil
	}
	added := slices.Clone(plan.unresolvedDisputes)
	for _, lacking := range plan.repairDisputes[referenceIndex] {
		if isReference && lacking.Newest < complete {
			added = append(added, lacking)
		}
	}
	// A pass may have ended a known dispute since. A member that has missed it gets it as the next reference.
	found, _ := dispute.Set{}.ApplyUpdate(dispute.Update{Added: labelDisputes(added, s.Members)})
	return &disputeRequest{update: dispute.Update{Added: s.knownDisputes.ListMissing(found)}, needsFlush: true}
}
