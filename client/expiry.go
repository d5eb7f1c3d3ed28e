package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// expirySilenceTimeout exceeds the time in which a node responds to a call of the Expiry service, or reports its progress.
const expirySilenceTimeout = parakvv1.DefaultRequestTimeout + 2*time.Second

// DeletionCause marks a transaction of the change feed that no client has committed.
type DeletionCause int32

// The causes of a deletion.
const (
	DeletedByExpiry     = DeletionCause(parakvv1.DeletionCause_DELETION_CAUSE_EXPIRY)
	DeletedByDeleteSpan = DeletionCause(parakvv1.DeletionCause_DELETION_CAUSE_DELETE_SPAN)
)

// ExpiryRule makes the cluster delete each row with Prefix once its commit timestamp is older than Age.
// A row stays visible until that deletion, which usually follows within a fifth of Age.
type ExpiryRule struct {
	Prefix []byte
	Age    time.Duration
}

// ListExpiryRules returns the cluster's rules, sorted by prefix.
func (db *DB) ListExpiryRules(ctx context.Context) (rules []ExpiryRule, err error) {
	ctx, cancel := ensureDeadline(ctx, db.config.RequestTimeout)
	defer cancel()
	err = db.callExpiryService(ctx, nil, func(ctx context.Context, service expiryService, _ func()) error {
		listed, err := service.ListExpiryRules(ctx, &parakvv1.ListExpiryRulesRequest{})
		for _, rule := range listed.GetRules() {
			rules = append(rules, ExpiryRule{Prefix: rule.Prefix, Age: time.Duration(rule.AgeMicroseconds) * time.Microsecond})
		}
		return err
	})
	return rules, err
}

// SetExpiryRule adds a rule, or changes the Age of the one with that Prefix. It applies to existing rows too, so
// check the prefix with CountRows first. It needs the admin role. After ErrUnavailable, the rule may have been set,
// but not after the call's deadline.
func (db *DB) SetExpiryRule(ctx context.Context, rule ExpiryRule) error {
	message := &parakvv1.ExpiryRule{Prefix: rule.Prefix, AgeMicroseconds: uint64(max(rule.Age, 0).Microseconds())}
	if failure := parakvv1.ValidateExpiryRule(message); failure != nil {
		return convertError(failure)
	}
	return db.changeExpiryRules(ctx, func(ctx context.Context, service expiryService, version uint64) (*parakvv1.ExpiryRules, error) {
		deadline, _ := ctx.Deadline()
		return service.SetExpiryRule(ctx, &parakvv1.SetExpiryRuleRequest{
			Rule: message, ObservedDirectoryVersion: version, DeadlineMicroseconds: service.connection.convertToClusterTime(deadline),
		})
	})
}

// RemoveExpiryRule removes the rule with exactly that prefix, if there is one. Rows that have already
// expired may still be deleted. It needs the admin role. After ErrUnavailable, the rule may have been removed.
func (db *DB) RemoveExpiryRule(ctx context.Context, prefix []byte) error {
	return db.changeExpiryRules(ctx, func(ctx context.Context, service expiryService, version uint64) (*parakvv1.ExpiryRules, error) {
		return service.RemoveExpiryRule(ctx, &parakvv1.RemoveExpiryRuleRequest{Prefix: prefix, ObservedDirectoryVersion: version})
	})
}

// changeExpiryRules passes the current directory version to change. That keeps an attempt that has timed out from undoing a later change.
func (db *DB) changeExpiryRules(ctx context.Context, change func(context.Context, expiryService, uint64) (*parakvv1.ExpiryRules, error)) error {
	ctx, cancel := ensureDeadline(ctx, db.config.RequestTimeout)
	defer cancel()
	return db.callExpiryService(ctx, nil, func(ctx context.Context, service expiryService, _ func()) error {
		listed, err := service.ListExpiryRules(ctx, &parakvv1.ListExpiryRulesRequest{})
		if err == nil {
			_, err = change(ctx, service, listed.DirectoryVersion)
		}
		return err
	})
}

// RowSelection selects the rows of DB.CountRows and DB.DeleteSpan.
type RowSelection struct {
	// Prefix must not be empty.
	Prefix []byte
	// Before selects only the rows whose commit timestamp is below it. If it is zero or in the future, the call takes a moment
	// within 1.25 s after StartedAt. If the cluster does not respond by then, DeleteSpan fails with ErrUnavailable, and so does
	// CountRows with a StartedAt. A Before in the caller's past, or from an earlier call on the same DB, has no such limit.
	Before Timestamp
	// StartedAt is the start of the call if it is zero. A caller that first had to connect passes its own start.
	StartedAt time.Time
	// OnProgress, if set, is called about every second, on the goroutine of the call.
	OnProgress func(SpanProgress)
}

// SpanProgress is the state or the result of DB.CountRows or DB.DeleteSpan.
type SpanProgress struct {
	// Before is the RowSelection.Before that selects the same rows again.
	Before Timestamp
	// RowCount of a deletion omits the rows whose report was lost with a node.
	RowCount uint64
	// SampleKeys has up to 10 of the counted keys, in key order. A deletion has none.
	SampleKeys [][]byte
	// StallCause is set while the call cannot advance. It is text for an operator.
	StallCause string
}

// CountRows reports what DeleteSpan would delete, and changes nothing. It waits out locks and outages until ctx ends.
func (db *DB) CountRows(ctx context.Context, selection RowSelection) (SpanProgress, error) {
	return db.runSpanCall(ctx, selection, true)
}

// DeleteSpan deletes the selected rows in many transactions. Once it returns nil, none of them remains. It resumes
// on another node after a failure, and waits out locks and outages until ctx ends. After an error, some of the
// rows may be deleted, and a call with the returned Before deletes the others. It needs the admin role.
func (db *DB) DeleteSpan(ctx context.Context, selection RowSelection) (SpanProgress, error) {
	return db.runSpanCall(ctx, selection, false)
}

func (db *DB) runSpanCall(ctx context.Context, selection RowSelection, isCountOnly bool) (SpanProgress, error) {
	progress := SpanProgress{Before: selection.Before}
	if failure := parakvv1.ValidateDeletionPrefix(selection.Prefix); failure != nil {
		return progress, convertError(failure)
	}
	reportProgress := func(stallCause string) {
		progress.StallCause = stallCause
		if selection.OnProgress != nil {
			selection.OnProgress(progress)
		}
	}
	onRetry, startedAt := func(err error) { reportProgress(err.Error()) }, cmp.Or(selection.StartedAt, time.Now())
	source := cutoffSource{
		resolveInPrefix: func(ctx context.Context) (Timestamp, error) {
			before := selection.Before
			err := db.callExpiryService(ctx, onRetry, func(ctx context.Context, service expiryService, _ func()) error {
				return resolveBeforeTimestamp(ctx, service, selection.Prefix, &before)
			})
			return before, err
		},
		openClusterSnapshot: func(ctx context.Context) (*Snapshot, error) { return db.OpenSnapshot(ctx, nil) },
	}
	// Every deleting request has this timestamp, so one that was abandoned and arrives late deletes no later row.
	var err error
	progress.Before, err = source.chooseCutoff(ctx, selection.Before, Timestamp(db.latestCutoff.timestamp.Load()), startedAt, !isCountOnly || !selection.StartedAt.IsZero())
	if err != nil {
		return progress, err
	}
	db.latestCutoff.observeTimestamp(progress.Before)
	err = db.callExpiryService(ctx, onRetry, func(ctx context.Context, service expiryService, resetTimeout func()) error {
		// A count starts again, and a deletion finds only the rows that remain.
		start, earlierRowCount := service.DeleteSpan, progress.RowCount
		if isCountOnly {
			start, earlierRowCount = service.CountRows, 0
		}
		stream, err := start(ctx, &parakvv1.RowSelection{Prefix: selection.Prefix, BeforeTimestamp: uint64(progress.Before)})
		if err != nil {
			return err
		}
		return receiveSpanProgress(stream, func(response *parakvv1.SpanProgress) {
			resetTimeout()
			progress = SpanProgress{Before: Timestamp(response.BeforeTimestamp), RowCount: earlierRowCount + response.RowCount, SampleKeys: response.SampleKeys}
			reportProgress(response.StallCause)
		})
	})
	return progress, err
}

// resolveBeforeTimestamp replaces a future timestamp with the present. The end of ctx ends the count that it starts.
func resolveBeforeTimestamp(ctx context.Context, service parakvv1.ExpiryClient, prefix []byte, before *Timestamp) error {
	stream, err := service.CountRows(ctx, &parakvv1.RowSelection{Prefix: prefix, BeforeTimestamp: uint64(*before)})
	if err != nil {
		return err
	}
	first, err := stream.Recv()
	if err == nil {
		*before = Timestamp(first.BeforeTimestamp)
	}
	return err
}

// receiveSpanProgress returns nil after the response that finishes the stream.
func receiveSpanProgress(stream grpc.ServerStreamingClient[parakvv1.SpanProgress], observe func(*parakvv1.SpanProgress)) error {
	for {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		observe(response)
		if response.IsFinished {
			return nil
		}
	}
}

// expiryService is the Expiry service of the node of connection.
type expiryService struct {
	parakvv1.ExpiryClient
	connection *connection
}

// expiryAttempt calls one node, and returns the error of gRPC. It calls resetTimeout whenever the node reports progress.
type expiryAttempt func(ctx context.Context, service expiryService, resetTimeout func()) error

// callExpiryService repeats attempt on one node after another, until it has a final result or ctx ends. onRetry may be nil.
func (db *DB) callExpiryService(ctx context.Context, onRetry func(error), attempt expiryAttempt) error {
	var avoided *node
	for failureCount := 0; ; failureCount++ {
		attemptCtx, cancel := context.WithCancelCause(ctx)
		silenceTimer := time.AfterFunc(expirySilenceTimeout, func() { cancel(fmt.Errorf("no node responded within %v", expirySilenceTimeout)) })
		connection, err := db.pool.pickConnection(attemptCtx, avoided)
		if err == nil {
			avoided = connection.node
			service := expiryService{parakvv1.NewExpiryClient(connection.channel), connection}
			err = attempt(connection.attachClusterID(attemptCtx), service, func() { silenceTimer.Reset(expirySilenceTimeout) })
			if err != nil {
				err = convertStreamError(attemptCtx, err)
			}
		}
		silenceTimer.Stop()
		cancel(nil)
		switch {
		case !errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrOverloaded) && !errors.Is(err, ErrConflict):
			return err
		case ctx.Err() != nil || sleepFor(ctx, reconnectBackoff.computeDelay(failureCount)) != nil:
			return wrapUnavailable(fmt.Errorf("%w; the last attempt failed with: %v", ctx.Err(), err.Error()))
		case onRetry != nil:
			onRetry(err)
		}
	}
}
