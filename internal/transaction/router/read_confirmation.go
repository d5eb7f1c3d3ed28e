package router

import (
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// A fresh read needs proof that its leader was not deposed before the read began. The leader's lease query
// gives that in a second round trip between zones. For a leader in another zone, the router gets it in the first:
//
//  1. It sends the Read with the name of the follower in its own zone, and a wire.TermQuery to that follower.
//  2. If the two replicas are a quorum, the leader serves the read at once, and states a wire.TermWitness in its response.
//  3. The router accepts the result once the follower has reported the same witness. Otherwise it repeats the read
//     without a follower, so that the leader uses the lease query.
//
// Invariants, which spec/lease checks:
//
//   - A report counts only for the call that asked for it, so the follower made it after the read began.
//   - A response with a witness that no report matches has no effect on the answer. That includes its ReadBound: a deposed
//     leader's bound is below the locks of its successor, which would skip them.

// readConfirmation is the state of a fresh read that has had a wire.TermQuery.
type readConfirmation struct {
	// report is the latest one, or none.
	report wire.TermWitness
	// unconfirmedResult is set once a result has arrived without its report, which may still follow.
	unconfirmedResult *wire.ReadResult
}

// queryLocalVoter precedes each delivery of a fresh read, so the query leaves with a batch of calls and needs no frame of its
// own. It returns the request to send, which is valid until its next call. Bulk reads gain little, and would be costly to repeat.
func (r *Router) queryLocalVoter(call *Call, read *wire.Read) *wire.Read {
	if read.IsBulk || call.isRelayed || (call.confirmation != nil && call.confirmation.unconfirmedResult != nil) {
		return read
	}
	voter := r.findLocalVoter(call.Group, call.target)
	if voter == 0 {
		return read
	}
	if call.confirmation == nil {
		call.confirmation = &readConfirmation{}
	}
	r.termQuery = wire.TermQuery{Voter: voter, Leader: call.target}
	r.context.Send(voter.Node(), wire.Envelope{Group: call.Group, CallID: call.id, Body: &r.termQuery})
	r.read = *read
	r.read.Witness = wire.TermWitness{Voter: voter}
	return &r.read
}

// findLocalVoter returns the replica in this node's zone, or zero if that is suspected or leader is in this zone too.
func (r *Router) findLocalVoter(group kv.GroupID, leader kv.NodeID) kv.ReplicaID {
	d := r.context.Directory
	own := d.FindNode(r.context.NodeID)
	isLocal := func(id kv.NodeID) bool {
		node := d.FindNode(id)
		return own != nil && node != nil && node.Zone == own.Zone
	}
	if isLocal(leader) {
		return 0
	}
	for _, replica := range d.Groups[group].Replicas {
		if isLocal(replica.Node()) && !r.context.Liveness.IsSuspected(replica.Node()) {
			return replica
		}
	}
	return 0
}

// isConfirmed takes the witness of a response to call. A response without one follows a lease query.
func (c *Call) isConfirmed(witness wire.TermWitness) bool {
	return witness.Voter == 0 || (c.confirmation != nil && c.confirmation.report == witness)
}

func (r *Router) handleTermReport(call *Call, report *wire.TermReport) {
	if call.confirmation == nil {
		return
	}
	call.confirmation.report = report.TermWitness
	if result := call.confirmation.unconfirmedResult; result != nil && call.isConfirmed(result.Witness) {
		r.finish(call, result)
	}
}

// repeatIfUnconfirmed reports whether response is a result that may be stale. The read is then repeated
// at once, because the follower may have failed, and whichever confirmation comes first ends the call.
func (r *Router) repeatIfUnconfirmed(call *Call, response wire.Message) bool {
	result, isResult := response.(*wire.ReadResult)
	if !isResult || call.isConfirmed(result.Witness) {
		return false
	}
	if call.confirmation != nil {
		call.confirmation.unconfirmedResult = result
	}
	if call.target != 0 { // Otherwise it already waits for a route or a turn.
		r.context.Metrics.Count(metrics.UnconfirmedReadRepeated)
		r.send(call)
	}
	return true
}
