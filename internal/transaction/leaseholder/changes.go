package leaseholder

import (
	"bytes"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/bulkshare"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
)

const (
	// openWriterPushAge is how far an open transaction may hold back the change feed before its commit timestamp is raised.
	openWriterPushAge = 50 * time.Millisecond
	// A read is charged by its skips and bytes, because its duration includes waits for the disk and for a core.
	costPerSkip       = 150 * time.Nanosecond
	costPerChangeByte = 2 * time.Nanosecond
)

// handleReadChanges chooses the interval on the loop, and reads its rows in the background.
func (l *Leaseholder) handleReadChanges(request *wire.ReadChanges, caller eventloop.Caller) {
	ownership, now := l.state.GetOwnership(), l.Context.Clock.Now()
	if !l.replica.HasLease(now) {
		l.Context.Respond(caller, &wire.Redirect{})
		return
	}
	if request.Generation < ownership.GetGeneration() {
		l.Context.Respond(caller, &wire.Moved{Generation: ownership.GetGeneration()})
		return
	}
	result := &wire.ChangesResult{Horizon: ownership.Recording.Start}
	// The locks of frozen spans have left the lock table, and the target may already commit there.
	hasAllKeys := request.Generation == ownership.GetGeneration() && !slices.ContainsFunc(l.frozenSpans.ListSpans(), request.Spans.Overlaps)
	// An abandonment may have lost commits, and only its time in the directory ends the positions before it.
	if d := l.Context.Directory; hasAllKeys && l.isRecordingStable() && !l.lacksAbandonment(d.ListAbandonedNodes()) && !d.HasUndatedAbandonment() {
		l.findResolvedTimestamp(request.Spans, now, result)
	}
	if refusal := l.stopAtDisputedChange(request, result); refusal != nil {
		l.Context.Respond(caller, refusal)
		return
	}
	if result.Resolved <= request.After {
		l.respondWithChanges(caller, request.After, result)
		return
	}
	query := mvcc.ChangeQuery{Spans: request.Spans.ListSpans(), After: request.After, AfterKey: request.AfterKey, Through: result.Resolved, MaxBytes: int(request.MaxBytes)}
	ownedSpans := ownership.Spans
	reader := l.state.PrepareChangeQuery(&query)
	var page mvcc.ChangePage
	var err error
	l.runJob(bulkshare.ChangeFeed, func() {
		query.Spans = ownedSpans.IntersectSpans(query.Spans)
		page, err = reader.ReadPage(query)
	}, func() {
		if err != nil {
			panic(err) // As in a Session, a *mvcc.StorageError stops the loop.
		}
		cost := time.Duration(page.SkipCount)*costPerSkip + time.Duration(len(page.Encoded))*costPerChangeByte
		l.Context.Bulk.Charge(bulkshare.ChangeFeed, l.Context.Now, cost)
		if page.Through < result.Resolved {
			result = &wire.ChangesResult{Horizon: result.Horizon, Resolved: page.Through, PartialKey: page.PartialKey, HasMore: true}
		}
		result.Changes = page.Encoded
		l.respondWithChanges(caller, query.After, result)
	})
}

// respondWithChanges follows the read, because the store's horizon rises concurrently.
func (l *Leaseholder) respondWithChanges(caller eventloop.Caller, after hlc.Timestamp, result *wire.ChangesResult) {
	if result.Horizon != 0 {
		result.Horizon = max(result.Horizon, l.state.GetHorizons().Change, l.Context.Directory.Maintenance.HistoryStart, l.Context.Directory.GetAbandonmentTime())
	}
	if after < result.Horizon {
		result = &wire.ChangesResult{Horizon: result.Horizon}
	}
	l.Context.Metrics.Add(metrics.ChangeByteRead, uint64(len(result.Changes)))
	l.Context.Respond(caller, result)
}

// findResolvedTimestamp sets result.Resolved to a timestamp through which all commits in spans are applied. A lock stays in
// the table from its proposal until its resolution is applied, and any later one is above now, also at a later leaseholder.
func (l *Leaseholder) findResolvedTimestamp(spans kv.SpanSet, now hlc.Timestamp, result *wire.ChangesResult) {
	result.Resolved = now
	for _, p := range l.participantOrder {
		key, lowest := p.FindLowestCommit(spans)
		if key == nil {
			continue
		}
		lowest = max(lowest, p.commitTimestamp)
		if lowest <= result.Resolved {
			result.Resolved, result.BlockingKey, result.BlockingID = lowest-1, key, p.Transaction.ID
		}
		if !p.isStaged && !p.resolving && p.commitTimestamp == 0 && now.Sub(lowest) >= openWriterPushAge {
			l.sendToCoordinator(p.participant, wire.Push{ID: p.Transaction.ID, IsAwaited: true, ReadTimestamp: now})
		}
	}
	result.BlockingKey = bytes.Clone(result.BlockingKey)
}
