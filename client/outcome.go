package client

import (
	"context"
	"fmt"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/tracing"
)

// Outcome is the final state of a transaction.
type Outcome int

// The zero value is unknown, so a forgotten error check cannot report an abort.
const (
	OutcomeUnknown Outcome = iota
	OutcomeCommitted
	OutcomeAborted
	// OutcomeExpired means that the transaction is older than the outcome
	// retention period. It may have committed.
	OutcomeExpired
)

func (o Outcome) String() string {
	switch o {
	case OutcomeCommitted:
		return "committed"
	case OutcomeAborted:
		return "aborted"
	case OutcomeExpired:
		return "expired"
	default:
		return "unknown"
	}
}

// OutcomeResult is the response of GetOutcome.
type OutcomeResult struct {
	Outcome Outcome
	// CommitTimestamp is set for OutcomeCommitted.
	CommitTimestamp Timestamp
}

// GetOutcome returns the final outcome of a transaction. It aborts the
// transaction if that has not committed yet.
func (db *DB) GetOutcome(ctx context.Context, id TransactionID) (OutcomeResult, error) {
	if _, err := parakvv1.DecodeTransactionID(id); err != nil {
		return OutcomeResult{}, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	ctx, cancel := ensureDeadline(ctx, db.config.RequestTimeout)
	defer cancel()
	return db.fetchOutcome(ctx, id)
}

func (db *DB) fetchOutcome(ctx context.Context, id TransactionID) (OutcomeResult, error) {
	response, err := db.sendIdempotent(ctx, attemptState{persistent: true}, buildOutcomeRequest(id))
	if err != nil {
		return OutcomeResult{}, err
	}
	result, err := convertOutcome(response.GetGetOutcome())
	if err == nil {
		db.latestCommit.observeTimestamp(result.CommitTimestamp)
		db.ambiguous.remove(id)
	}
	return result, err
}

func buildOutcomeRequest(id TransactionID) *parakvv1.Request {
	return &parakvv1.Request{Body: &parakvv1.Request_GetOutcome{GetOutcome: &parakvv1.GetOutcomeRequest{TransactionId: id}}}
}

func convertOutcome(reply *parakvv1.GetOutcomeResponse) (OutcomeResult, error) {
	var result OutcomeResult
	switch reply.GetOutcome() {
	case parakvv1.Outcome_OUTCOME_COMMITTED:
		if reply.CommitTimestamp == 0 {
			return OutcomeResult{}, errMalformedResponse
		}
		result = OutcomeResult{Outcome: OutcomeCommitted, CommitTimestamp: Timestamp(reply.CommitTimestamp)}
	case parakvv1.Outcome_OUTCOME_ABORTED:
		result.Outcome = OutcomeAborted
	case parakvv1.Outcome_OUTCOME_EXPIRED:
		result.Outcome = OutcomeExpired
	default:
		return OutcomeResult{}, errMalformedResponse
	}
	return result, nil
}

// sentCommit is a commit that was handed to a connection.
type sentCommit struct {
	id         TransactionID
	connection *connection
	sentAt     time.Time
	// deadline is that of id. No write of the transaction is accepted after it.
	deadline time.Time
}

func newSentCommit(id TransactionID, connection *connection, deadline time.Time) sentCommit {
	return sentCommit{id: id, connection: connection, sentAt: time.Now(), deadline: deadline}
}

// estimatePriority returns a timestamp below the priority that the node gave the commit. A retry then
// waits for the lost attempt's locks instead of failing as their duplicate.
func (c sentCommit) estimatePriority() uint64 {
	return (c.connection.clock.readMicroseconds() - uint64(time.Since(c.sentAt).Microseconds())) << parakvv1.TimestampNodeBits
}

// concludeCommit turns the response to a commit, or the lack of one, into success,
// a definite error or an *AmbiguousCommitError.
func (db *DB) concludeCommit(ctx context.Context, commit sentCommit, response *parakvv1.CommitResponse, err error, listWrittenKeys func() []string) (CommitResult, error) {
	if err == nil && response.GetCommitTimestamp() == 0 {
		err = errMalformedResponse
	}
	timestamp := Timestamp(response.GetCommitTimestamp())
	if err != nil && isResponseMissing(err) {
		// Without writes, a commit has no effect and can be reported as failed.
		if writtenKeys := listWrittenKeys(); len(writtenKeys) > 0 {
			timestamp, err = db.resolveMissingResponse(ctx, commit, err, writtenKeys)
		}
	}
	if err != nil {
		return CommitResult{}, err
	}
	db.latestCommit.observeTimestamp(timestamp)
	latency, stages := time.Since(commit.sentAt), response.GetStageMicroseconds()
	attributeRemainder(stages, tracing.ClientReceive, latency)
	return CommitResult{CommitTimestamp: timestamp, TransactionID: commit.id, CommitLatency: latency, StageMicroseconds: stages}, nil
}

// resolveMissingResponse replaces the missing response to a commit with its outcome.
func (db *DB) resolveMissingResponse(ctx context.Context, commit sentCommit, cause error, writtenKeys []string) (Timestamp, error) {
	result, err := db.waitForOutcome(ctx, commit)
	switch {
	case err != nil:
		cause = fmt.Errorf("commit: %w; outcome query: %w", cause, err)
	case result.Outcome == OutcomeCommitted:
		return result.CommitTimestamp, nil
	case result.Outcome == OutcomeAborted:
		failure := ErrUnavailable
		if ctx.Err() != nil {
			failure = wrapUnavailable(ctx.Err())
		}
		return 0, fmt.Errorf("%w: transaction_id=%v aborted after its commit failed with: %s", failure, commit.id, cause.Error())
	default:
		cause = fmt.Errorf("commit: %w; outcome=%v", cause, result.Outcome)
	}
	db.ambiguous.add(commit.id, writtenKeys)
	return 0, &AmbiguousCommitError{ID: commit.id, cause: cause, contextErr: ctx.Err()}
}
