package coordinator

import (
	"bytes"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

// scanWindow is the ranges that a page reads in parallel.
type scanWindow struct {
	*reader
	page      *page
	directory *directory.Directory
	// remaining has the keys that the page has not consumed. firstIndex and endIndex bound their ranges at the start of the window.
	remaining            kv.Span
	firstIndex, endIndex int
	// isBulk is set if the calls use the bulk lane.
	isBulk bool
	// ranges are in the order of the scan.
	ranges                      []windowRange
	startedCount, consumedCount int
	// pendingBytes is the sum of the byte limits of the calls that have no result yet.
	pendingBytes                  int
	initialRowCount, initialBytes int
	done                          func()
}

type windowRange struct {
	call *router.Call
	// At most one of these is set, once call has ended.
	result  *wire.ScanResult
	failure *parakvv1.Error
	isShed  bool
	// disputedRowLimit accompanies the failure of a call that has reached a disputed row within that many rows.
	disputedRowLimit int
}

// fillPage reads remaining at the page's timestamp, windowSize ranges at a time.
func (r *reader) fillPage(p *page, remaining kv.Span, windowSize int, done func()) {
	w := &scanWindow{reader: r, page: p, directory: r.context.Directory, remaining: remaining, initialRowCount: len(p.rows), initialBytes: p.byteCount, done: done}
	w.firstIndex, w.endIndex = w.directory.FindRangeIndexes(remaining)
	if w.firstIndex == w.endIndex {
		done()
		return
	}
	if p.skipDeadline == 0 {
		p.startTimers(r)
	}
	w.ranges = make([]windowRange, min(windowSize, w.endIndex-w.firstIndex))
	w.isBulk = r.isBackground || !p.isSmall(len(w.ranges), r.context.GetSmallResultBytes())
	if w.isBulk {
		r.resizeReservation(p.estimateReservationBytes(len(w.ranges)))
	}
	if w.isBulk && !r.tryReserve() {
		r.waitForReservation(func(isReserved bool) {
			if isReserved {
				p.startTimers(r)
				r.fillPage(p, remaining, windowSize, done)
			} else {
				w.endOverloadedPage()
			}
		})
		return
	}
	r.restart = func() { r.fillPage(p, w.remaining, windowSize, done) }
	w.startCalls()
}

// startCalls requests no more than the lane holds, so that the limit of each call follows the results before it.
func (w *scanWindow) startCalls() {
	for w.startedCount < len(w.ranges) && (!w.isBulk || w.pendingBytes < w.router.GetLaneBytes()) {
		w.startCall(w.startedCount)
		w.startedCount++
	}
}

func (w *scanWindow) getRangeIndex(position int) int {
	if w.page.reverse {
		return w.endIndex - 1 - position
	}
	return w.firstIndex + position
}

// chooseResultBytes returns the limit of a range's result, and its credit or nil.
func (w *scanWindow) chooseResultBytes(position int) (int, *router.Credit) {
	p, rangeCount := w.page, len(w.ranges)
	// The page needs the first range, and the rest of a truncated one, whatever the others have.
	isNeeded := position == 0 || position < w.startedCount
	if isNeeded {
		rangeCount = 1
	}
	freeBytes := pageBytes - p.byteCount
	if !w.isBulk && (len(w.ranges) > 1 || !w.router.HasSpareCredit()) {
		smallBytes := w.context.GetSmallResultBytes()
		return max(min(smallBytes, smallBytes*shareFactor/rangeCount), 1), nil
	}
	maxBytes := w.router.GetBulkResultBytes()
	if w.isBulk {
		// Credit that a small range leaves unused would keep the next ones from being read in parallel.
		maxBytes = min(w.router.GetBulkScanBytes(), max(w.router.GetLaneBytes()/min(rangeCount, maxLaneRangeCount), rangeSlackFactor*p.expectedRangeBytes))
	}
	byteCount := max(min(freeBytes, freeBytes*shareFactor/rangeCount, maxBytes, p.estimateRemainingBytes()), 1)
	if isNeeded {
		// One whole row per range could total hundreds of pages, so only this one may exceed its share.
		byteCount = max(byteCount, p.largestRowBytes)
	}
	return byteCount, w.makeCredit(byteCount)
}

func (w *scanWindow) startCall(position int) {
	p, index := w.page, w.getRangeIndex(position)
	span := w.directory.GetRangeSpan(index).Intersect(w.remaining)
	maxBytes, credit := w.chooseResultBytes(position)
	request := &wire.Scan{
		Reader: w.transaction, Span: span, Timestamp: p.timestamp, Reverse: p.reverse, IsFresh: p.checksFreshness, IsBackground: w.isBulk && w.caller != nil,
		MaxRowCount: uint32(min(p.maxRowCount-len(p.rows), maxResultRowCount)), MaxBytes: uint32(maxBytes),
		SkipMicroseconds: uint32(max(p.skipDeadline-w.context.Now, 0).Microseconds()), RemainingSpan: shortenBounds(w.remaining, span),
	}
	group, state := w.directory.Ranges[index].Group, &w.ranges[position]
	w.pendingBytes += maxBytes
	*state = windowRange{call: w.sendRequest(group, request, credit, func(response wire.Message) {
		w.pendingBytes -= maxBytes
		switch response := response.(type) {
		case *router.Moved:
			w.restartRead()
			return
		case *router.Shed:
			state.isShed = true
		case *wire.ScanResult:
			w.receiveResult(state, response, maxBytes)
		case *wire.RowDisputed:
			state.failure, state.disputedRowLimit = w.newReadError(group, response), int(request.MaxRowCount)
		default:
			state.failure = w.newReadError(group, response)
		}
		w.consumeResults()
	})}
}

func (w *scanWindow) receiveResult(state *windowRange, result *wire.ScanResult, maxBytes int) {
	byteCount := 0
	for index := range result.Rows {
		byteCount += result.Rows[index].CountBytes()
	}
	w.page.observeRange(byteCount, maxBytes, result.Truncated)
	w.chargeResult(w.isBulk, len(result.Rows), byteCount)
	if w.holdRows(byteCount) {
		state.result = result
	} else {
		state.isShed = true
	}
}

// consumeResults takes results in key order, so a lock or a failure beyond the page has no effect.
func (w *scanWindow) consumeResults() {
	p := w.page
	for w.consumedCount < len(w.ranges) {
		switch state := &w.ranges[w.consumedCount]; {
		case state.disputedRowLimit > p.maxRowCount-len(p.rows):
			// Earlier ranges have lowered the limit since the call, so the page may end before the disputed row.
			w.cancelCalls()
			w.fillPage(p, w.remaining, 1, w.done)
			return
		case state.failure != nil:
			w.fail(state.failure)
			return
		case state.isShed:
			w.endOverloadedPage()
			return
		case state.result == nil:
			w.startCalls()
			return
		case !w.consumeResult(state.result):
			return
		}
	}
	w.fillPage(p, w.remaining, p.estimateWindowSize(len(w.ranges), len(p.rows)-w.initialRowCount, p.byteCount-w.initialBytes), w.done)
}

// consumeResult reports whether the window continues with its next range.
func (w *scanWindow) consumeResult(result *wire.ScanResult) bool {
	p := w.page
	p.observeFreshness(result)
	p.largestRowBytes = max(p.largestRowBytes, int(result.OmittedRowBytes))
	for _, row := range result.Rows {
		if !p.add(row) {
			w.endPage(row.Key)
			return false
		}
	}
	switch {
	case len(result.ResumeKey) > 0:
		w.endPage(result.ResumeKey)
		return false
	case !result.Truncated && w.consumedCount+1 == w.endIndex-w.firstIndex:
		w.done()
		return false
	case !result.Truncated:
		w.passRange()
	case len(result.Rows) > 0:
		_, w.remaining = w.remaining.SplitAfter(result.Rows[len(result.Rows)-1].Key, p.reverse)
	}
	switch {
	case w.context.Now >= p.endDeadline && !p.isCheaperToFinish() && w.endPageEarly():
	case !result.Truncated:
		return true
	case w.isBulk && w.hasSufficientReservation() && !w.directory.GetRangeSpan(w.getRangeIndex(w.consumedCount)).Intersect(w.remaining).IsEmpty():
		w.startCall(w.consumedCount)
	default:
		w.cancelCalls()
		w.fillPage(p, w.remaining, 1, w.done)
	}
	return false
}

func (w *scanWindow) hasSufficientReservation() bool {
	return w.caller == nil || (w.hasReservation && w.reservationBytes >= w.page.estimateReservationBytes(len(w.ranges)))
}

// passRange removes the next range from remaining. It must not be the last one.
func (w *scanWindow) passRange() {
	w.ranges[w.consumedCount].result = nil
	w.consumedCount++
	if next := w.directory.GetRangeSpan(w.getRangeIndex(w.consumedCount)); w.page.reverse {
		w.remaining = w.remaining.Intersect(kv.Span{End: next.End})
	} else {
		w.remaining = w.remaining.Intersect(kv.Span{Start: next.Start})
	}
}

func (w *scanWindow) cancelCalls() {
	for _, state := range w.ranges {
		if state.call != nil {
			w.router.Cancel(state.call)
		}
	}
}

func (w *scanWindow) endPage(lastKey []byte) {
	w.page.lastKey = lastKey
	w.cancelCalls()
	w.done()
}

// endOverloadedPage fails the read only if the page has covered no key, so a scan makes progress under any load.
func (w *scanWindow) endOverloadedPage() {
	if !w.endPageEarly() {
		w.fail(newReadOverloadError())
	}
}

// endPageEarly ends the page after the keys that it has covered. It returns false if there are none.
func (w *scanWindow) endPageEarly() bool {
	p := w.page
	boundary, pageStart := w.remaining.Start, p.span.Start
	if p.reverse {
		boundary, pageStart = w.remaining.End, p.span.End
	}
	switch {
	case len(p.rows) > 0:
		w.endPage(p.rows[len(p.rows)-1].Key)
	case p.isEnding || bytes.Equal(boundary, pageStart) || parakvv1.ValidateKey(boundary) != nil:
		return false
	case p.reverse:
		w.endPage(boundary)
	default:
		// A page ends with a key, and none directly precedes a range. So the page includes the first key of the next one.
		p.isEnding = true
		w.cancelCalls()
		w.fillPage(p, kv.Span{Start: boundary, End: kv.NextKey(boundary)}, 1, func() { w.endPage(boundary) })
	}
	return true
}
