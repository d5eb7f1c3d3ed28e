package coordinator

import (
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

// reader reads across groups, for a transaction or outside one. Each method ends
// by calling either its done function or onFailure.
type reader struct {
	*Coordinator
	calls *router.CallSet
	// transaction is nil outside a transaction.
	transaction *command.Transaction
	onWaiting   func()
	deadline    time.Duration
	// passesOpenWriters is as in wire.Read.
	passesOpenWriters bool
	// clockBound is the first wire.ReadClock.Bound.
	clockBound hlc.Timestamp
	// isHistorical is set if the client chose the timestamp.
	isHistorical bool
	onFailure    func(*parakvv1.Error)
	// restart repeats the current read of spans after a handover has moved some of its keys.
	restart func()
	// heldBytes counts the rows that a read outside a transaction has received.
	heldBytes int
	// caller is nil unless the read is a client's Get or Scan outside a transaction. isBackground is that request's mark.
	caller       Caller
	isBackground bool
	// clientTimeout is the timeout of that request without its wait in a scanQueue, or zero.
	clientTimeout time.Duration
	// needsReservation is set while such a read has no reservation of memory, and hasReservation while it has one.
	needsReservation, hasReservation, hasEnded bool
	// reservationBytes is the size of the reservation that the read needs or has.
	reservationBytes int
	// scanQueue is set while a scan has a slot of it.
	scanQueue *scanQueue
	// getSlot is set from the start of a large get, even if it has lost the slot since.
	getSlot *getSlot
	flow    router.BulkFlow
	// confirming is the transaction whose failed condition the read confirms, or nil. The rows count against its budget.
	confirming *transaction
}

func (r *reader) fail(failure *parakvv1.Error) {
	r.calls.Cancel(r.router)
	r.onFailure(failure)
}

// newExpiredError is retryable unless a retry would read at the same timestamp.
func (r *reader) newExpiredError(expired *wire.HistoryExpired) *parakvv1.Error {
	reason := reasonUnavailable
	if r.isHistorical {
		reason = parakvv1.ErrorReason_ERROR_REASON_HISTORY_EXPIRED
	}
	if abandonedAt := r.context.Liveness.GetAbandonmentHorizon(); expired.Timestamp < abandonedAt {
		return parakvv1.NewError(reason, "read_timestamp=%d precedes abandoned_at=%d, when an operator abandoned a node, so commits up to it may be lost; "+
			"start again at a new timestamp", expired.Timestamp, abandonedAt)
	}
	return parakvv1.NewError(reason, "read_timestamp=%d is below history_horizon=%d: versions older than history_retention=%v were collected",
		expired.Timestamp, expired.Horizon, r.context.Directory.Settings.HistoryRetention)
}

// startCall passes a response of type R to handle, and fails the read if there is none.
func startCall[R wire.Message](r *reader, group kv.GroupID, request wire.Message, handle func(R)) *router.Call {
	return r.sendRequest(group, request, nil, func(response wire.Message) {
		if result, hasResponse := response.(R); hasResponse {
			handle(result)
		} else if _, isMoved := response.(*router.Moved); isMoved {
			r.restartRead()
		} else {
			r.fail(r.newReadError(group, response))
		}
	})
}

func (r *reader) sendRequest(group kv.GroupID, request wire.Message, credit *router.Credit, handle router.Handler) *router.Call {
	call := &router.Call{Group: group, Request: request, Credit: credit, Deadline: r.deadline, OnWaiting: r.onWaiting, Handle: handle}
	r.calls.Start(r.router, call)
	return call
}

// newReadError takes a response of group that is neither a result nor router.Moved.
func (r *reader) newReadError(group kv.GroupID, response wire.Message) *parakvv1.Error {
	if expired, isExpired := response.(*wire.HistoryExpired); isExpired {
		return r.newExpiredError(expired)
	}
	if disputed, isDisputed := response.(*wire.RowDisputed); isDisputed {
		return newDisputedRowError(group, disputed)
	}
	if _, isShed := response.(*router.Shed); isShed {
		return newReadOverloadError()
	}
	if r.transaction != nil && r.router.IsCutOff(group) {
		r.markGroupUnreachable(r.transaction.ID)
	}
	return newUnavailableError(r.router, group)
}

// spanShare is the spans that concern one group.
type spanShare struct {
	group kv.GroupID
	spans []kv.Span
	// lastSpan is one more than the index of the last span that was added.
	lastSpan int
}

// partitionSpans assigns spans to groups. If cut is set, each group gets only the
// parts in its ranges; otherwise it gets each span that it overlaps, whole.
func (r *reader) partitionSpans(spans []kv.Span, cut bool) []spanShare {
	var shares []spanShare
	r.groupIndexes.reset()
	for spanIndex, span := range spans {
		addPart := func(group kv.GroupID, part kv.Span) {
			index, isNew := r.groupIndexes.getOrCreateIndex(int(group))
			if isNew {
				shares = append(shares, spanShare{group: group})
			}
			if share := &shares[index]; cut || share.lastSpan <= spanIndex {
				share.spans, share.lastSpan = append(share.spans, part), spanIndex+1
			}
		}
		if cut {
			for group, part := range r.context.Directory.SplitSpan(span) {
				addPart(group, part)
			}
			continue
		}
		for group := range r.context.Directory.IterateSpanGroups(span) {
			addPart(group, span)
		}
	}
	return shares
}

// maxRequestSpanCount bounds a Validate or ReadClock, whatever the number of ranges.
const maxRequestSpanCount = 512

func chunkShares(shares []spanShare) []spanShare {
	chunks := make([]spanShare, 0, len(shares))
	for _, share := range shares {
		for spans := range slices.Chunk(share.spans, maxRequestSpanCount) {
			chunks = append(chunks, spanShare{group: share.group, spans: spans})
		}
	}
	return chunks
}

// validate fails with a conflict unless the spans are the same at both timestamps.
func (r *reader) validate(spans []kv.Span, from, to hlc.Timestamp, done func()) {
	r.restart = func() { r.validate(spans, from, to, done) }
	shares := chunkShares(r.partitionSpans(spans, true))
	pendingCount := len(shares)
	if pendingCount == 0 {
		done()
	}
	for _, share := range shares {
		startCall(r, share.group, &wire.Validate{Reader: r.transaction, Spans: share.spans, From: from, To: to, PassesOpenWriters: r.passesOpenWriters}, func(response *wire.ValidateResult) {
			if response.ChangedKey != nil {
				r.fail(newChangedKeyError(response.ChangedKey))
			} else if pendingCount--; pendingCount == 0 {
				done()
			}
		})
	}
}
