package leaseholder

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
	"github.com/lemonfield-pay/parakv/internal/transaction/locktable"
)

// The rows of a page are deleted by a one-entry Prepare, whose exclusive locks order it with every other transaction.
// Each evaluation chooses its writes again: the rows that nothing blocks. Without any, it waits for one row and claims
// it, because overlapping short transactions may never leave that row unlocked. It wounds and reports no holder.

const (
	// deletionTimeout is the time from the first evaluation of the Prepare to its deadline.
	deletionTimeout = time.Second
	// maxDeletionWait limits that wait, and the age of a lock for which it starts.
	maxDeletionWait = locktable.StalledLockAge
)

func (l *Leaseholder) startDeletionPrepare(d *deletion) {
	now := l.Context.Clock.Now()
	// An ID has its coordinator's node ID, without the offset that the clock of a restored cluster adds.
	id := kv.TransactionID{Deadline: hlc.MakeTimestamp(now.Add(deletionTimeout).Microseconds(), uint32(l.Context.NodeID)), Nonce: l.Context.Random.Uint64()}
	d.transaction = command.Transaction{ID: id, Incarnation: l.Context.Incarnation, Priority: now, RecordKey: d.page.Rows[0].Key}
	r := &request{deletion: d, arrivedAt: l.Context.Now, participant: l.getOrCreateParticipant(&d.transaction)}
	r.participant.useCount++
	r.Owner, r.PassesOpenWriters = &r.participant.Owner, true
	l.recordDelivery(r, eventloop.Caller{})
	l.evaluate(r)
}

// selectDeletedRows replaces the Prepare of r. It ends r and returns false if that would have no write.
func (l *Leaseholder) selectDeletedRows(r *request) bool {
	d := r.deletion
	if refusal := l.checkPage(d); refusal != nil {
		l.finishRequest(r, refusal)
		return false
	}
	d.result = &wire.DeleteRowsResult{ResumeKey: d.page.ResumeKey, DeletedKeyCount: uint32(d.page.DeletedKeyCount)}
	writes, now := make([]kv.Write, 0, len(d.page.Rows)), l.Context.Clock.Peek()
	var awaited []kv.Write
	for _, row := range d.page.Rows {
		write := kv.Write{Key: row.Key, Effect: kv.EffectDelete, Requires: kv.RequireVersion, ReadVersion: row.Timestamp}
		blocker := l.findLockBlocker(r, row.Key, locktable.ModeExclusive, now)
		isRewritten := l.hasUnstoredCommit(row)
		if blocker == nil && !isRewritten {
			writes = append(writes, write)
			continue
		}
		if awaited == nil && !isRewritten && l.Context.Now-min(r.arrivedAt, l.findParticipant(blocker.Transaction.ID).since) < maxDeletionWait {
			awaited = []kv.Write{write}
		}
		l.Context.Metrics.Count(metrics.DeletionSkippedLock)
		if d.result.BlockingKey == nil {
			d.result.BlockingKey = row.Key
		}
		d.result.LastSkippedKey = row.Key
	}
	if len(writes) == 0 {
		writes = awaited
	}
	if len(writes) == 0 {
		l.finishRequest(r, d.result)
		return false
	}
	r.body = &wire.Prepare{Prepare: command.Prepare{
		Transaction: d.transaction, Sequence: 1, Writes: writes, OneEntry: true, DeletionCause: d.request.Cause, Generation: d.generation,
	}}
	return true
}

// finishDeletionPrepare responds to the DeleteRows of r, whose Prepare has ended with message or nil.
func (l *Leaseholder) finishDeletionPrepare(r *request, message wire.Message) {
	d := r.deletion
	if len(r.participant.prepares) > 0 {
		d.result.RowCount = uint32(len(r.body.(*wire.Prepare).Writes))
		l.endDeletionAfterApply(d)
		return
	}
	switch message.(type) {
	case *wire.DeleteRowsResult, *wire.Moved, *wire.Redirect:
		l.endDeletion(d, message)
	default:
		l.endDeletion(d, l.postponeDeletion())
	}
}
