package replica

import (
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/tracing"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/transaction/groupstate"
	"github.com/lemonfield-pay/parakv/internal/transaction/leaseholder"
)

// startPreload reports whether the request first reads the disk in the background.
// It is then handled as if the network had delayed it, so the protocol is unaffected.
func (h *Host) startPreload(envelope *wire.Envelope, state *groupstate.State) bool {
	if !h.session.NeedsPreloads() || h.isPreloaded {
		return false
	}
	var planned mvcc.Preload
	if h.planReads(&planned, envelope.Body, state); planned.IsEmpty() {
		return false
	}
	h.context.Metrics.Count(metrics.RequestPreloaded)
	preload, delayed := new(planned), *envelope
	delayed.Body = wire.Retain(delayed.Body)
	omittedValueBytes := 0
	if read, isRead := delayed.Body.(*wire.Read); isRead && read.MaxResultBytes > 0 {
		// The result would omit the value too, but the copies of a burst would fill the memory first.
		preload.ShouldCancel = func(valueBytes int) bool {
			omittedValueBytes = max(omittedValueBytes, valueBytes)
			return valueBytes > int(read.MaxResultBytes)
		}
	}
	delivery := h.context.Delivery
	handleRequest := func() {
		h.isPreloaded, h.context.Delivery = true, delivery
		h.session.UsePreload(preload)
		h.Handle(&delayed)
		h.session.UsePreload(nil)
		h.isPreloaded, h.context.Delivery = false, tracing.Delivery{}
	}
	h.context.RunInBackground(preload.Run, func() {
		switch class, isBulk := leaseholder.ClassifyRequest(delayed.Body); {
		case preload.IsCancelled():
			h.context.RespondToAll(&delayed, &wire.ReadResult{OmittedValueBytes: uint32(omittedValueBytes)})
		case isBulk:
			h.context.Bulk.AddTask(class, handleRequest)
		default:
			handleRequest()
		}
	})
	return true
}

func (h *Host) planReads(preload *mvcc.Preload, request wire.Message, state *groupstate.State) {
	switch request := request.(type) {
	case *wire.PrepareBatch:
		for index := range request.Items {
			h.planPrepare(preload, &request.Items[index].Prepare)
		}
	case *wire.Read:
		at := request.Timestamp
		if request.Fresh {
			at = hlc.MaxTimestamp
		}
		// A result ends with a piece, and the coordinator then sends the remaining keys again.
		preload.MaxRowBytes = h.context.PieceBytes
		for _, key := range request.Keys {
			h.session.PlanGet(preload, key, at)
		}
	case *wire.Validate:
		h.session.PlanValidation(preload, request.Spans, request.From)
	case *wire.Scan:
		span, hasKeys := state.SkipDeletedKeys(request.Span, request.Timestamp, request.Reverse)
		if !hasKeys {
			return
		}
		h.session.PlanRead(preload, func(session *mvcc.Session) {
			rowCount, byteCount := 0, 0
			session.Scan(span, request.Timestamp, request.Reverse, func(key []byte, version kv.Version) bool {
				row := wire.Row{Key: key, Version: version}
				rowCount, byteCount = rowCount+1, byteCount+row.CountBytes()
				return rowCount < int(request.MaxRowCount) && byteCount < int(request.MaxBytes)
			})
		})
	case *wire.Inspect:
		h.session.PlanRead(preload, func(session *mvcc.Session) { session.GetOutcome(request.RecordKey, request.ID) })
	}
}

func (h *Host) planPrepare(preload *mvcc.Preload, prepare *wire.Prepare) {
	for index := range prepare.Writes {
		if write := &prepare.Writes[index]; write.Requires != 0 {
			h.session.PlanGet(preload, write.Key, hlc.MaxTimestamp)
		}
	}
	h.session.PlanValidation(preload, prepare.ReadSpans, prepare.ReadTimestamp)
}
