package coordinator

import (
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

// expiryConfirmationTimeout limits the wait of a read for the system group, which may have no majority.
const expiryConfirmationTimeout = time.Second

func (c *Coordinator) newStandaloneReader(deadline time.Duration, caller Caller) *reader {
	r := &reader{Coordinator: c, calls: &router.CallSet{}, deadline: deadline}
	r.onFailure = func(failure *parakvv1.Error) {
		r.endRead()
		Respond(caller.Respond).fail(failure)
	}
	r.onWaiting = func() {
		r.releaseReservation()
		r.releaseScanSlot()
		if failure := c.admitWait(caller); failure != nil {
			r.fail(failure)
		}
	}
	return r
}

// newClientReader returns the reader of a Get or Scan outside a transaction.
func (c *Coordinator) newClientReader(request *parakvv1.Request, deadline time.Duration, caller Caller) *reader {
	r := c.newStandaloneReader(deadline, caller)
	r.caller, r.isBackground, r.needsReservation = caller, request.IsBackground, true
	r.reservationBytes = parakvv1.MaxReadBytes
	r.clientTimeout = GetTimeout(request.TimeoutMicroseconds, parakvv1.DefaultRequestTimeout)
	return r
}

// awaitTimestamp calls done once a client's read timestamp is in the past. The
// clock never observes a client's value, which could otherwise advance it.
func (r *reader) awaitTimestamp(timestamp hlc.Timestamp, done func()) {
	now := r.context.Clock.Now()
	switch {
	case timestamp > now.Add(maxClockLag):
		// The timestamp may be valid: the clock of a node that is cut off can lag without bound.
		r.fail(parakvv1.NewError(reasonUnavailable, "read_timestamp=%d is in the future for node %d, whose cluster time is %d", timestamp, r.context.NodeID, now))
	case timestamp > now && r.context.Now >= r.deadline:
		r.fail(parakvv1.NewError(reasonUnavailable, "the clock of node %d has not reached read_timestamp=%d", r.context.NodeID, timestamp))
	case timestamp > now:
		r.runAfter(0, func() { r.awaitTimestamp(timestamp, done) })
	case timestamp != 0 && r.isHistoryExpired(timestamp, now):
		r.confirmExpiry(timestamp, done)
	default:
		r.isHistorical = timestamp != 0
		done()
	}
}

// confirmExpiry fails the read only if a refreshed directory has no hold for timestamp. Without
// one, it calls done, and each leaseholder rejects the read if it has collected that history.
func (r *reader) confirmExpiry(timestamp hlc.Timestamp, done func()) {
	deadline := r.context.Now + min(expiryConfirmationTimeout, (r.deadline-r.context.Now)/2)
	isConclusive := timestamp < r.context.Directory.Maintenance.HistoryStart
	if !isConclusive {
		r.context.RefreshDirectory(func(err error) { isConclusive = err == nil })
	}
	var checkDirectory func()
	checkDirectory = func() {
		switch now := r.context.Clock.Peek(); {
		case !isConclusive && r.context.Now < deadline:
			r.runAfter(0, checkDirectory)
		case isConclusive && r.isHistoryExpired(timestamp, now):
			r.fail(r.context.Directory.NewHistoryExpiredError(timestamp, now))
		default:
			r.isHistorical = true
			done()
		}
	}
	checkDirectory()
}

func validateKeys(keys [][]byte) *parakvv1.Error {
	for _, key := range keys {
		if failure := parakvv1.ValidateKey(key); failure != nil {
			return failure
		}
	}
	return parakvv1.CheckLimit("read_key_count", len(keys), parakvv1.MaxReadKeyCount)
}

func newForUpdateError() *parakvv1.Error {
	return parakvv1.NewError(reasonInvalid, "for_update is set outside a transaction")
}

func (c *Coordinator) serveGet(request *parakvv1.GetRequest, r *reader) {
	respond := Respond(r.caller.Respond)
	keys, timestamp := request.GetKeys(), hlc.Timestamp(request.GetReadTimestamp())
	failure := validateKeys(keys)
	if request.GetForUpdate() {
		failure = newForUpdateError()
	}
	if failure != nil {
		respond.fail(failure)
		return
	}
	readRows := func() {
		r.readKeys(wire.Read{Keys: keys, Timestamp: timestamp, Fresh: timestamp == 0}, func(result keyReadResult) {
			response := &parakvv1.GetResponse{Rows: makeRows(len(keys)), ReadTimestamp: uint64(result.validThrough)}
			if timestamp != 0 {
				response.ReadTimestamp = uint64(timestamp)
			}
			for index, key := range keys {
				setRow(response.Rows[index], key, result.versions[index])
			}
			r.endRead()
			respond(&parakvv1.Response{Body: &parakvv1.Response_Get{Get: response}})
		})
	}
	r.awaitTimestamp(timestamp, func() { r.admitGet(len(keys), readRows) })
}

func (c *Coordinator) serveScan(request *parakvv1.ScanRequest, r *reader) {
	respond := Respond(r.caller.Respond)
	p, failure := newPage(request)
	if request.GetForUpdate() {
		failure = newForUpdateError()
	}
	if failure != nil {
		respond.fail(failure)
		return
	}
	r.admitScan(p, func() { r.readPage(p) })
}

func (r *reader) readPage(p *page) {
	respondWithPage := func() {
		r.convertPage(p, func(response *parakvv1.ScanResponse) {
			r.endRead()
			r.caller.Respond(&parakvv1.Response{Body: &parakvv1.Response_Scan{Scan: response}})
		})
	}
	readSnapshot := func() {
		r.releaseRows()
		r.readClocks([]kv.Span{p.span}, func(timestamp hlc.Timestamp) {
			p.resetRows(timestamp, false)
			r.fillPage(p, p.span, 1, respondWithPage)
		})
	}
	switch {
	case p.timestamp != 0:
		r.awaitTimestamp(p.timestamp, func() { r.fillPage(p, p.span, 1, respondWithPage) })
	case (p.hasLimit() && p.isLimitFinal) || (!p.hasLimit() && r.isWithinOneRange(p)):
		r.fillFreshPage(p, r.context.Clock.Now(), func(_ hlc.Timestamp, done func()) { done() }, func(isFresh bool) {
			// A token pins the timestamp, which must then be fresh for the whole span.
			if isFresh && !p.needsToken() {
				respondWithPage()
			} else {
				readSnapshot()
			}
		})
	default:
		readSnapshot()
	}
}

func (c *Coordinator) serveOpenSnapshot(request *parakvv1.OpenSnapshotRequest, deadline time.Duration, caller Caller) {
	respond := Respond(caller.Respond)
	failure := parakvv1.CheckLimit("span_count", len(request.GetSpans()), parakvv1.MaxReadKeyCount)
	spans := make([]kv.Span, max(1, len(request.GetSpans())))
	for index := 0; index < len(request.GetSpans()) && failure == nil; index++ {
		spans[index], failure = parseSpan(request.Spans[index])
	}
	if failure != nil {
		respond.fail(failure)
		return
	}
	c.newStandaloneReader(deadline, caller).openSnapshot(kv.MergeSpans(spans), respond)
}

func (r *reader) isHistoryExpired(timestamp, now hlc.Timestamp) bool {
	d := r.context.Directory
	return timestamp < d.GetHistoryHorizon(now, hlc.Step{}) && timestamp < d.GetHistoryHorizon(now, r.context.Liveness.GetClockStep())
}
