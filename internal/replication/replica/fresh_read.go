package replica

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// A node that was frozen together with its monotonic clock takes an expired lease for valid. So a fresh
// read first waits until a majority has confirmed the leader's term, in response to a query that was sent
// after the read arrived. No successor can have acknowledged a commit before that arrival.
// Only a read whose caller gets that confirmation itself (term_witness.go) does not wait.

// maxFreshReadWait bounds the queue of a leader that has its promises, but gets no confirmation.
const maxFreshReadWait = 5 * time.Second

// leaseQueries is the state of a leader's wire.LeaseQuery messages in one term.
type leaseQueries struct {
	// sequence is that of the latest query, which was sent at sentAt.
	sequence uint64
	sentAt   time.Duration
	// confirmedSequence is that of the latest query that a quorum has confirmed.
	confirmedSequence uint64
	// reads is in the order of arrival.
	reads []unconfirmedRead
}

type unconfirmedRead struct {
	envelope wire.Envelope
	// sequence is that of the first query after arrivedAt.
	sequence  uint64
	arrivedAt time.Duration
}

// HandleFreshRead takes a request for which wire.IsFreshRead holds. It passes the request to
// Config.OnReadConfirmed, at once if it has a witness and otherwise as if the network had delayed it, or redirects it.
func (h *Host) HandleFreshRead(envelope *wire.Envelope) {
	switch r := h.byGroup[envelope.Group]; {
	case r == nil:
		h.Handle(envelope)
	case r.isServing():
		if read, isRead := envelope.Body.(*wire.Read); isRead {
			read.Witness = r.makeWitness(read.Witness.Voter)
			if read.Witness.Voter != 0 {
				h.config.OnReadConfirmed(envelope)
				return
			}
		}
		q := &r.leadership.queries
		q.reads = append(q.reads, unconfirmedRead{envelope: *envelope, sequence: q.sequence + 1, arrivedAt: h.context.Now})
		r.ScheduleFlush()
		r.activate()
	default:
		r.redirectRequest(envelope)
	}
}

// sendLeaseQueryIfAwaited sends one query for all reads of a batch of events.
func (r *Replica) sendLeaseQueryIfAwaited() {
	if q := &r.leadership.queries; len(q.reads) > 0 && q.reads[len(q.reads)-1].sequence > q.sequence {
		r.sendLeaseQuery()
	}
}

func (r *Replica) sendLeaseQuery() {
	q := &r.leadership.queries
	q.sequence, q.sentAt = q.sequence+1, r.context.Now
	for _, f := range r.leadership.followers {
		r.send(f.id, &wire.LeaseQuery{Voter: f.id, Term: r.term, Sequence: q.sequence})
	}
}

func (r *Replica) handleLeaseQuery(from kv.NodeID, query *wire.LeaseQuery) {
	if r.accepts(from, query.Voter) && query.Term == r.term {
		r.context.Send(from, wire.Envelope{Group: r.group, Body: &wire.LeaseConfirmation{LeaseQuery: *query}})
	}
}

func (r *Replica) handleLeaseConfirmation(from kv.NodeID, confirmation *wire.LeaseConfirmation) {
	if r.leadership == nil || confirmation.Term != r.term || confirmation.Voter.Node() != from || confirmation.Sequence > r.leadership.queries.sequence {
		return
	}
	if f := r.findFollower(confirmation.Voter); f != nil {
		f.confirmedSequence = max(f.confirmedSequence, confirmation.Sequence)
	}
	if r.hasQuorum(func(f *follower) bool { return f.confirmedSequence >= confirmation.Sequence }) {
		r.leadership.queries.confirmedSequence = max(r.leadership.queries.confirmedSequence, confirmation.Sequence)
		r.releaseConfirmedReads()
	}
}

// releaseConfirmedReads waits for a valid lease, because a redirected read would need another confirmation.
func (r *Replica) releaseConfirmedReads() {
	if q := &r.leadership.queries; len(q.reads) > 0 && r.isServing() {
		q.releaseReads(func(read *unconfirmedRead) bool { return read.sequence <= q.confirmedSequence }, r.host.config.OnReadConfirmed)
	}
}

// mayRenewalBeInTransit reports whether a quorum's promises were valid one round trip ago. On a
// slow link, the lease lapses several times during each query.
func (r *Replica) mayRenewalBeInTransit() bool {
	return r.leadership.transferDeadline == 0 && r.hasQuorum(func(f *follower) bool {
		return r.isSupportedBy(f, r.context.Now-r.context.Liveness.GetRenewalTime(f.id.Node()), 0)
	})
}

// isAwaitingRenewal reports whether the lease has lapsed between two promises. A redirected
// request would return one round trip after a valid lease was reported, and so during the next lapse.
func (r *Replica) isAwaitingRenewal() bool {
	return r.leaseholder != nil && !r.isDestroyed && !r.hasQuorumSupport(0) && r.mayRenewalBeInTransit()
}

// releaseReads removes the oldest reads for as long as isDue holds, and passes them to handle.
func (q *leaseQueries) releaseReads(isDue func(*unconfirmedRead) bool, handle func(*wire.Envelope)) {
	count := 0
	for ; count < len(q.reads) && isDue(&q.reads[count]); count++ {
		handle(&q.reads[count].envelope)
	}
	q.reads = slices.Delete(q.reads, 0, count)
}

// tickFreshReads replaces a query that may be lost, and reports whether any read still waits.
func (r *Replica) tickFreshReads() bool {
	q, now := &r.leadership.queries, r.context.Now
	r.releaseConfirmedReads()
	q.releaseReads(func(read *unconfirmedRead) bool {
		return now-read.arrivedAt >= maxFreshReadWait || !r.mayRenewalBeInTransit()
	}, r.redirectRequest)
	if len(q.reads) > 0 && now-q.sentAt >= probeInterval {
		r.sendLeaseQuery()
	}
	return len(q.reads) > 0
}
