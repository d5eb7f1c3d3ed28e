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
)

var errNoContact = fmt.Errorf("no node has responded for contact_timeout=%v", contactTimeout)

// waitForOutcome asks for the outcome of a commit, preferably on other nodes, for as long as the client has
// contact. It fails only after commit.deadline and the end of ctx, unless retries are pointless. Before commit.deadline,
// a write that is still in transit could commit after a read of another client has reported its absence.
func (db *DB) waitForOutcome(ctx context.Context, commit sentCommit) (OutcomeResult, error) {
	isOverdue := func() bool { return ctx.Err() != nil && time.Now().After(commit.deadline) }
	waitCtx, endWait := context.WithCancelCause(context.WithoutCancel(ctx))
	defer endWait(nil)
	go func() { endWait(db.pool.monitorContact(waitCtx, isOverdue)) }()

	var result OutcomeResult
	var firstReportAt time.Time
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
		response, err := connection.roundTrip(attemptCtx, request)
		switch {
		case err == nil:
			result, err = convertOutcome(response.GetGetOutcome())
		case attemptCtx.Err() != nil:
			timeout = min(2*timeout, parakvv1.MaxCommitOverrun)
		case response.GetError().GetReason() != parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE:
		case firstReportAt.IsZero():
			firstReportAt = time.Now()
		case time.Since(firstReportAt) >= contactTimeout && isOverdue():
			endWait(err)
		}
		return err
	})
	if err != nil {
		if cause := context.Cause(waitCtx); cause != nil {
			err = cause
		}
		time.Sleep(time.Until(commit.deadline))
	}
	return result, err
}

// monitorContact returns when ctx ends, or when an overdue commit has no contact or has reached MaxCommitOverrun.
func (p *pool) monitorContact(ctx context.Context, isOverdue func() bool) error {
	const tickInterval = contactTimeout / contactTickCount
	var silence, overrun time.Duration
	for sleepFor(ctx, tickInterval) == nil {
		if silence += tickInterval; p.hasResponsiveNode() {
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
