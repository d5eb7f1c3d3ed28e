package leaseholder

import (
	"bytes"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
)

// A request whose answer could depend on a disputed row gets wire.RowDisputed. A put or a delete without a condition depends on none.

// findDispute returns the refusal of a read of spans at timestamp, or nil.
func (l *Leaseholder) findDispute(timestamp hlc.Timestamp, spans ...kv.Span) wire.Message {
	disputes := l.replica.GetDisputes()
	for _, span := range spans {
		if key, found := disputes.FindKey(span, timestamp); found {
			return &wire.RowDisputed{Key: key}
		}
	}
	return nil
}

// refuseDisputedSpans reports whether it has ended r, which reads spans at timestamp.
func (l *Leaseholder) refuseDisputedSpans(r *request, timestamp hlc.Timestamp, spans ...kv.Span) (isRefused bool) {
	refusal := l.findDispute(timestamp, spans...)
	if refusal != nil {
		l.finishRequest(r, refusal)
	}
	return refusal != nil
}

func (l *Leaseholder) refuseDisputedRead(r *request, read *wire.Read) (isRefused bool) {
	if l.replica.GetDisputes().IsEmpty() {
		return false
	}
	timestamp := read.Timestamp
	if read.Fresh {
		timestamp = r.bound
	}
	return slices.ContainsFunc(read.Keys, func(key []byte) bool { return l.refuseDisputedSpans(r, timestamp, kv.MakePointSpan(key)) })
}

func (l *Leaseholder) refuseDisputedPrepare(r *request, prepare *wire.Prepare) (isRefused bool) {
	if l.replica.GetDisputes().IsEmpty() {
		return false
	}
	for index := range prepare.Writes {
		write := &prepare.Writes[index]
		if write.Requires != 0 && l.refuseDisputedSpans(r, r.bound, kv.MakePointSpan(write.Key)) {
			return true
		}
	}
	return l.refuseDisputedSpans(r, prepare.ReadTimestamp, prepare.ReadSpans...)
}

// refuseDisputedOutcome reports whether it has responded to a request that would read a disputed outcome.
// A record takes precedence over the outcome and outlives the locks of a commit, so their recovery is never refused.
func (l *Leaseholder) refuseDisputedOutcome(id kv.TransactionID, recordKey []byte, caller eventloop.Caller) (isRefused bool) {
	disputes := l.replica.GetDisputes()
	if disputes.IsEmpty() || !disputes.HasOutcome(l.state.MakeOutcomeKey(recordKey, id)) {
		return false
	}
	if _, hasRecord := l.state.FindRecordStatus(id); hasRecord || l.isPastOutcomeRetention(id) {
		return false
	}
	l.Context.Respond(caller, &wire.RowDisputed{Key: bytes.Clone(recordKey)})
	return true
}

// checkDisputedPage returns the refusal of a span deletion or a count, or nil. Expiry skips the disputed rows, which its next pass finds again.
func (l *Leaseholder) checkDisputedPage(d *deletion) wire.Message {
	if l.replica.GetDisputes().IsEmpty() {
		return nil
	}
	now := l.Context.Clock.Peek()
	if d.request.Cause == kv.DeletedByExpiry {
		d.page.Rows = slices.DeleteFunc(d.page.Rows, func(row mvcc.OldRow) bool { return l.findDispute(now, kv.MakePointSpan(row.Key)) != nil })
		return nil
	}
	return l.findDispute(now, d.request.Spans.IntersectSpans([]kv.Span{{End: d.page.ResumeKey}})...)
}

// stopAtDisputedChange lowers result.Resolved below the first disputed change. It returns a refusal once that change is the next one.
func (l *Leaseholder) stopAtDisputedChange(request *wire.ReadChanges, result *wire.ChangesResult) wire.Message {
	key, timestamp := l.replica.GetDisputes().FindChange(request.Spans, request.After)
	switch {
	case timestamp > result.Resolved:
		return nil
	case timestamp-1 == request.After:
		return &wire.RowDisputed{Key: key}
	default:
		result.Resolved, result.BlockingKey = timestamp-1, nil
		return nil
	}
}
