package leaseholder

import (
	"cmp"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
)

// A wire.DeleteRows first starts a search of the store in the background. Back on the loop, it drops the
// rows that were rewritten meanwhile, and counts the others or deletes them (deletion_prepare.go).

const (
	// deletedRowsPerPieceKey sizes a batch of deletions, and visitedKeysPerPieceKey a search, relative to PieceKeyCount.
	// Beside commits, a batch shrinks to one piece, unless expiry is overdue.
	deletedRowsPerPieceKey = 4
	visitedKeysPerPieceKey = 64
	// Expiry is overdue once it finds a row that expired over 1/overdueAgeDivisor of the rule's age ago. Its passes are closer than that.
	overdueAgeDivisor = 8
)

// deletion is a wire.DeleteRows from the start of its search until its response.
type deletion struct {
	request    *wire.DeleteRows
	caller     eventloop.Caller
	generation kv.HandoverID
	page       *mvcc.OldRowPage
	// transaction and result belong to its Prepare.
	transaction command.Transaction
	result      *wire.DeleteRowsResult
}

// deletionState is what a Leaseholder keeps between the pages of deletions.
type deletionState struct {
	// deletingCallers each have a deletion. A repetition of it would find the rows gone, and report too few.
	deletingCallers []eventloop.Caller
	// overdueExpiryAt is when the latest overdue row was found, or zero.
	overdueExpiryAt time.Duration
}

func (l *Leaseholder) handleDeleteRows(request *wire.DeleteRows, caller eventloop.Caller) {
	if slices.Contains(l.deletingCallers, caller) {
		return
	}
	l.Context.Clock.Observe(request.Before)
	refusal := l.checkDeletion(request)
	if refusal == nil && request.Cause != kv.DeletedByExpiry {
		refusal = l.checkPendingOldRows(request) // The next pass of an expiry rule finds such rows.
	}
	if refusal != nil {
		l.Context.Respond(caller, refusal)
		return
	}
	d := &deletion{request: request, caller: caller, generation: l.state.GetOwnership().GetGeneration()}
	l.deletingCallers = append(l.deletingCallers, caller)
	reader, query := l.state.NewOldRowReader(), l.makeOldRowQuery(request)
	var err error
	l.runMaintenance(func() { d.page, err = reader.ReadPage(query) }, func() {
		if err != nil {
			panic(err) // As in a Session, a *mvcc.StorageError stops the loop.
		}
		l.handlePage(d)
	})
}

func (l *Leaseholder) handlePage(d *deletion) {
	switch refusal := l.checkPage(d); {
	case refusal != nil:
		l.endDeletion(d, refusal)
	case d.request.Cause == 0:
		l.endDeletion(d, l.countPage(d.page))
	case len(d.page.Rows) == 0:
		l.endDeletion(d, &wire.DeleteRowsResult{ResumeKey: d.page.ResumeKey, DeletedKeyCount: uint32(d.page.DeletedKeyCount)})
	default:
		age := l.Context.Clock.Peek().Sub(d.request.Before)
		if d.request.Cause == kv.DeletedByExpiry && d.request.Before.Sub(d.page.Rows[0].Timestamp) > age/overdueAgeDivisor {
			l.overdueExpiryAt = l.Context.Now
		}
		l.startDeletionPrepare(d)
	}
}

// checkPage is checkDeletion after the search. If it returns nil, the rows of d.page are the newest stored versions of their keys.
func (l *Leaseholder) checkPage(d *deletion) wire.Message {
	if refusal := l.checkDeletion(d.request); refusal != nil {
		return refusal
	}
	if d.generation != l.state.GetOwnership().GetGeneration() || !l.state.DropRewrittenRows(d.page) {
		return l.postponeDeletion()
	}
	return l.checkDisputedPage(d)
}

// hasUnstoredCommit reports whether a lock that is known to be committed has a newer version of row.
func (l *Leaseholder) hasUnstoredCommit(row mvcc.OldRow) bool {
	return l.applyCommits(row.Key, hlc.MaxTimestamp, kv.Version{Timestamp: row.Timestamp, Exists: true}).Timestamp != row.Timestamp
}

func (l *Leaseholder) endDeletion(d *deletion, response wire.Message) {
	l.forgetDeletion(d)
	l.Context.Respond(d.caller, response)
}

// endDeletionAfterApply requires that the Prepare of d is accepted.
func (l *Leaseholder) endDeletionAfterApply(d *deletion) {
	l.respondAfterApply(response{caller: d.caller, message: d.result})
	target := l.next
	if l.entry.IsEmpty() {
		target = l.proposed[len(l.proposed)-1]
	}
	target.onApplied = append(target.onApplied, func(time.Duration) { l.forgetDeletion(d) })
	l.replica.ScheduleFlush()
}

func (l *Leaseholder) forgetDeletion(d *deletion) {
	l.deletingCallers = slices.DeleteFunc(l.deletingCallers, func(caller eventloop.Caller) bool { return caller == d.caller })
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
	} else if request.Cause == kv.DeletedByExpiry && l.overdueExpiryAt != 0 && l.Context.Now-l.overdueExpiryAt < deletionTimeout {
		query.MaxRowCount = deletedRowsPerPieceKey * pieceKeyCount
	}
	return query
}

func (l *Leaseholder) countPage(page *mvcc.OldRowPage) *wire.DeleteRowsResult {
	rows := slices.DeleteFunc(page.Rows, l.hasUnstoredCommit)
	result := &wire.DeleteRowsResult{ResumeKey: page.ResumeKey, RowCount: uint32(len(rows))}
	sampleCount := min(parakvv1.MaxSampleKeyCount, len(rows))
	for index := range sampleCount {
		result.SampleKeys = append(result.SampleKeys, rows[index*(len(rows)-1)/max(sampleCount-1, 1)].Key)
	}
	return result
}

func (l *Leaseholder) postponeDeletion() wire.Message {
	l.Context.Metrics.Count(metrics.DeletionPostponed)
	return &wire.DeleteRowsResult{IsPostponed: true}
}
