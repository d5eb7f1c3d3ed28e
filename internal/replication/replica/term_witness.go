package replica

import (
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
)

// A caller in another zone can confirm the leader's term itself, with the follower in its own zone, while its
// read is in transit. The two functions here produce what it compares (router/read_confirmation.go).

// makeWitness returns none unless voter's confirmation of a lease query would release a read. It requires a leader.
func (r *Replica) makeWitness(voter kv.ReplicaID) wire.TermWitness {
	f, tracker := r.findFollower(voter), r.context.Liveness
	// Without its promise, the voter will probably not respond to the caller either.
	if f == nil || !r.isSupportedBy(f, r.context.Now, 0) || tracker.IsFenced(voter.Node()) {
		return wire.TermWitness{}
	}
	if !r.hasQuorum(func(other *follower) bool { return other == f }) {
		return wire.TermWitness{}
	}
	return wire.TermWitness{Voter: voter, Term: r.term, VoterRunID: tracker.GetPeerRunID(voter.Node()), LeaderRunID: tracker.GetRunID()}
}

// handleTermQuery responds only if this replica is confirmed, and would confirm a lease query of that leader.
func (r *Replica) handleTermQuery(caller eventloop.Caller, query *wire.TermQuery) {
	tracker := r.context.Liveness
	isKnownLeader := r.context.Directory.FindNode(query.Leader) != nil && tracker.IsVerified(query.Leader) && !tracker.IsFenced(query.Leader)
	if query.Voter != r.id || r.confirmation != nil || r.isContradicted || !isKnownLeader {
		return
	}
	witness := wire.TermWitness{Voter: r.id, Term: r.term, VoterRunID: tracker.GetRunID(), LeaderRunID: tracker.GetPeerRunID(query.Leader)}
	r.context.Respond(caller, &wire.TermReport{TermWitness: witness})
}
