package leaseholder

import (
	"cmp"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
)

// A wire.DeleteRows takes two turns of the loop. The first starts a search of the store in the background. The
// second drops the rows that were rewritten meanwhile or are locked, and deletes the others in an ordinary
// one-entry Prepare. Its exclusive locks order it with every other transaction on those keys.

const (
	// deletedRowsPerPieceKey sizes a batch of deletions, and visitedKeysPerPieceKey a search, relative to PieceKeyCount.
	// Beside commits, a batch shrinks to one piece.
	deletedRowsPerPieceKey = 4
	visitedKeysPerPieceKey = 64
	// deletionTimeout is the time from a batch's evaluation to its deadline.
	deletionTimeout = time.Second
	// pageSampleCount is the number of sample keys in the result of a count.
	pageSampleCount = 4
)

func (l *Leaseholder) handleDeleteRows(request *wire.DeleteRows, caller eventloop.Caller) {
	l.Context.Clock.Observe(request.Before)
	refusal := l.checkDeletion(request)
	if refusal == nil && request.Cause != kv.DeletedByExpiry {
		refusal = l.checkPendingOldRows(request) // The next pass of an expiry rule finds such rows.
	}
	if refusal != nil {
		l.Context.Respond(caller, refusal)
		return
	}
	reader, query, generation := l.state.NewOldRowReader(), l.makeOldRowQuery(request), l.state.GetOwnership().GetGeneration()
	var page *mvcc.OldRowPage
	var err error
	l.runMaintenance(func() { page, err = reader.ReadPage(query) }, func() {
		if err != nil {
			panic(err) // As in a Session, a *mvcc.StorageError stops the loop.
		}
		switch refusal := l.checkDeletion(request); {
		case refusal != nil:
			l.Context.Respond(caller, refusal)
		case request.Cause == 0:
			l.Context.Respond(caller, countPage(page))
		case generation != l.state.GetOwnership().GetGeneration() || !l.state.DropRewrittenRows(page):
			l.postponeDeletion(caller)
		default:
			l.deletePage(request.Cause, page, caller)
		}
	})
}

// checkDeletion returns the response that ends the request, or nil if the group may serve it now.
func (l *Leaseholder) checkDeletion(request *wire.DeleteRows) wire.Message {
	if l.hasTermEnded || !l.replica.HasLease(l.Context.Clock.Now()) {
		return &wire.Redirect{}
	}
	maintenance := &l.Context.Directory.Maintenance
	switch route := l.checkSpans(request.Spans.ListSpans()...); {
	case route == routeMoved:
		return &wire.Moved{Generation: l.state.GetOwnership().GetGeneration()}
	case route == routeFrozen, maintenance.RestoreID != 0, maintenance.GetRestoreState() != request.RestoreState:
		return &wire.DeleteRowsResult{IsPostponed: true}
	default:
		return nil
	}
}

// checkPendingOldRows postpones the request while the store may still receive a version that it selects.
func (l *Leaseholder) checkPendingOldRows(request *wire.DeleteRows) wire.Message {
	var progress wire.ChangesResult
	l.findResolvedTimestamp(request.Spans, l.Context.Clock.Peek(), &progress)
	blockingKey := progress.BlockingKey
	if blockingKey == nil || progress.Resolved+1 >= request.Before {
		blockingKey = l.state.FindUnstoredOldKey(request.Spans.ListSpans(), request.Before)
	}
	if blockingKey == nil {
		return nil
	}
	return &wire.DeleteRowsResult{IsPostponed: true, BlockingKey: blockingKey}
}

func (l *Leaseholder) makeOldRowQuery(request *wire.DeleteRows) *mvcc.OldRowQuery {
	pieceKeyCount := cmp.Or(l.PieceKeyCount, DefaultPieceKeyCount)
	query := &mvcc.OldRowQuery{
		Spans: request.Spans.ListSpans(), Before: request.Before,
		MaxRowCount: l.Context.Bulk.ShrinkUnit(l.Context.Now, deletedRowsPerPieceKey*pieceKeyCount, deletedRowsPerPieceKey),
		MaxKeyBytes: l.Context.PieceBytes, MaxVisitedCount: visitedKeysPerPieceKey * pieceKeyCount,
	}
	if request.Cause == 0 {
		query.MaxRowCount = query.MaxVisitedCount
	}
	return query
}

func countPage(page *mvcc.OldRowPage) *wire.DeleteRowsResult {
	result := &wire.DeleteRowsResult{ResumeKey: page.ResumeKey, RowCount: uint32(len(page.Rows))}
	sampleCount := min(pageSampleCount, len(page.Rows))
	for index := range sampleCount {
		result.SampleKeys = append(result.SampleKeys, page.Rows[index*(len(page.Rows)-1)/max(sampleCount-1, 1)].Key)
	}
	return result
}

func (l *Leaseholder) postponeDeletion(caller eventloop.Caller) {
	l.Context.Metrics.Count(metrics.DeletionPostponed)
	l.Context.Respond(caller, &wire.DeleteRowsResult{IsPostponed: true})
}

// deletePage requires that the rows of page are the newest versions of their keys, apart from locks.
func (l *Leaseholder) deletePage(cause kv.DeletionCause, page *mvcc.OldRowPage, caller eventloop.Caller) {
	result := &wire.DeleteRowsResult{ResumeKey: page.ResumeKey, DeletedKeyCount: uint32(page.DeletedKeyCount)}
	writes := make([]kv.Write, 0, len(page.Rows))
	for _, row := range page.Rows {
		if !l.locks.IsKeyInUse(row.Key) {
			writes = append(writes, kv.Write{Key: row.Key, Effect: kv.EffectDelete, Requires: kv.RequireVersion, ReadVersion: row.Timestamp})
			continue
		}
		l.Context.Metrics.Count(metrics.DeletionSkippedLock)
		if result.BlockingKey == nil {
			result.BlockingKey = row.Key
		}
		result.LastSkippedKey = row.Key
	}
	result.RowCount = uint32(len(writes))
	switch {
	case len(writes) == 0:
		l.Context.Respond(caller, result)
	case l.proposeDeletions(cause, writes):
		l.respondAfterApply(response{caller: caller, message: result})
	default:
		l.postponeDeletion(caller)
	}
	l.replica.ScheduleFlush()
}

// proposeDeletions reports whether the Prepare was accepted at once. One that the write budget has
// delayed may still commit, after an evaluation that looks up the version of each key.
func (l *Leaseholder) proposeDeletions(cause kv.DeletionCause, writes []kv.Write) (isAccepted bool) {
	// An ID has its coordinator's node ID, without the offset that the clock of a restored cluster adds.
	deadline := hlc.MakeTimestamp(l.Context.Clock.Now().Add(deletionTimeout).Microseconds(), uint32(l.Context.NodeID))
	id := kv.TransactionID{Deadline: deadline, Nonce: l.Context.Random.Uint64()}
	prepare := &wire.Prepare{Prepare: command.Prepare{
		// With its deadline as the priority, the batch yields to every transaction that has begun.
		Transaction: command.Transaction{ID: id, Incarnation: l.Context.Incarnation, Priority: id.Deadline, RecordKey: writes[0].Key},
		Sequence:    1, Writes: writes, OneEntry: true, DeletionCause: cause, Generation: l.state.GetOwnership().GetGeneration(),
	}}
	l.checkedPrepare = prepare
	l.startRequest(prepare, &prepare.Transaction, eventloop.Caller{})
	l.checkedPrepare = nil
	p := l.findParticipant(id)
	return p != nil && len(p.prepares) > 0
}
