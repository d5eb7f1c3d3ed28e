package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

const (
	// contactTimeout exceeds a failover. Contact is lost once no node has responded for that
	// long, or once the nodes have reported an unavailable group for that long.
	contactTimeout = 2 * time.Second
	// contactTickCount divides contactTimeout, so that a stall of this process counts as one tick.
	contactTickCount = 20
	// lateContactTimeout is how long a late response proves contact. Nodes that lack CPU time respond late, and
	// report each other as unreachable. After a crash or a partition, a node responds in time or not at all.
	lateContactTimeout = 10 * time.Second
)

var errNoContact = fmt.Errorf("no node has responded for contact_timeout=%v", contactTimeout)

// waitForOutcome asks for the outcome of a commit, preferably on other nodes, for as long as the client has
// contact. It fails only after commit.deadline and the end of ctx, unless retries are pointless. Before commit.deadline,
// a write that is still in transit could commit after a read of another client has reported its absence.
func (db *DB) waitForOutcome(ctx context.Context, commit sentCommit) (OutcomeResult, error) {
	isOverdue := func() bool { return db.isClosed.Load() || (ctx.Err() != nil && time.Now().After(commit.deadline)) }
	waitCtx, endWait := context.WithCancelCause(context.WithoutCancel(ctx))
	defer endWait(nil)
	go func() { endWait(db.pool.monitorContact(waitCtx, isOverdue)) }()

	var result OutcomeResult
	var reports outageReports
	timeout := firstReadAttemptTimeout
	// waitCtx ends before the deadline of state.
	callerDeadline, _ := ctx.Deadline()
	state := attemptState{node: commit.connection.node, persistent: true, deadline: callerDeadline.Add(parakvv1.MaxTimeout + parakvv1.MaxCommitOverrun)}
	err := db.runAttempts(waitCtx, &state, func() error {
		connection, err := state.pickConnection(waitCtx, db.pool)
		if err != nil {
			return err
		}
		attemptCtx, cancel := context.WithTimeout(waitCtx, timeout)
		defer cancel()
		// The node's timeout is longer, so its UNAVAILABLE reports an unavailable group and never a busy one.
		request := buildOutcomeRequest(commit.id)
		request.TimeoutMicroseconds = uint64(2 * timeout.Microseconds())
		sentAt := time.Now()
		response, err := connection.roundTrip(attemptCtx, request)
		outageDuration := reports.observeResponse(sentAt, response)
		switch {
		case err == nil:
			result, err = convertOutcome(response.GetGetOutcome())
		case attemptCtx.Err() != nil:
			timeout = min(2*timeout, parakvv1.MaxCommitOverrun)
		case outageDuration >= contactTimeout && isOverdue() && !db.pool.hasLateNode():
			endWait(err)
		}
		return err
	})
	if err != nil {
		if cause := context.Cause(waitCtx); cause != nil {
			err = cause
		}
		// Close does not wait for this sleep.
		db.endCommit()
		defer db.activeCommitCount.Add(1)
		time.Sleep(time.Until(commit.deadline))
	}
	return result, err
}

// outageReports is an uninterrupted series of UNAVAILABLE responses.
type outageReports struct{ firstAt, latestAt time.Time }

// observeResponse returns the duration of the series. response is nil if the query failed without one.
func (r *outageReports) observeResponse(sentAt time.Time, response *parakvv1.Response) time.Duration {
	switch now := time.Now(); {
	case response.GetError().GetReason() != parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE:
		*r = outageReports{}
	case sentAt.Sub(r.latestAt) > contactTimeout/2:
		*r = outageReports{now, now}
	default:
		r.latestAt = now
	}
	return r.latestAt.Sub(r.firstAt)
}

func (p *pool) recordLateResponse() { p.lateResponseAt.Store(new(time.Now())) }

func (p *pool) hasLateNode() bool {
	respondedAt := p.lateResponseAt.Load()
	return respondedAt != nil && time.Since(*respondedAt) < lateContactTimeout
}

// monitorContact returns when ctx ends, or when an overdue commit has no contact or has reached MaxCommitOverrun.
func (p *pool) monitorContact(ctx context.Context, isOverdue func() bool) error {
	const tickInterval = contactTimeout / contactTickCount
	var silence, overrun time.Duration
	for waitForTick(ctx, tickInterval) == nil {
		if silence += tickInterval; p.hasResponsiveNode() || p.hasLateNode() {
			silence = 0
		}
		if !isOverdue() {
			continue
		}
		if silence >= contactTimeout {
			return errNoContact
		}
		if overrun += tickInterval; overrun >= parakvv1.MaxCommitOverrun {
			return fmt.Errorf("the transaction's groups have not responded for max_commit_overrun=%v", parakvv1.MaxCommitOverrun)
		}
	}
	return ctx.Err()
}

func (p *pool) hasResponsiveNode() bool {
	for _, nodes := range p.routes.Load().listTiers() {
		if slices.ContainsFunc(nodes, func(node *node) bool {
			connection := node.connection.Load()
			return connection != nil && !connection.suspected.Load()
		}) {
			return true
		}
	}
	return false
}
