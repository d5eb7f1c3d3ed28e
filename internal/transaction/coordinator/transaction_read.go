package coordinator

import (
	"bytes"
	"math"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/commitstate"
)

// readSet is the snapshot of a transaction. All its reads, the keys in
// transaction.keys included, hold at every timestamp from validFrom through
// validThrough. Both are zero before the first read. A clock has issued validThrough
// for this transaction alone, so it is unique as the timestamp of a read-only commit.
type readSet struct {
	readSpans                  []kv.Span
	validFrom, validThrough    hlc.Timestamp
	readCount, mergedSpanCount int
	// freshSpans are those of the latest scans that asked all their groups for their clocks.
	// Their later pages read the snapshot as it is.
	freshSpans []kv.Span
	// issuedTokens has the page tokens that the transaction has returned.
	issuedTokens map[string]struct{}
	// reservedSpans are those of reserveSpan.
	reservedSpans kv.SpanSet
	// limitedScan is set while the running step waits for a scan slot or has had one. isScanQueued is set during that wait.
	limitedScan  *reader
	isScanQueued bool
	ownWriteIndex
}

// maxFreshSpanCount scans can alternate their pages without asking for clocks again.
const maxFreshSpanCount = 256

func (t *transaction) getReadTimestamp() hlc.Timestamp {
	if t.validThrough == 0 {
		return t.context.Clock.Now()
	}
	return t.validThrough
}

func (t *transaction) newReader(deadline time.Duration) *reader {
	r := &reader{Coordinator: t.Coordinator, calls: &t.calls, transaction: &t.meta, onWaiting: t.buffers.handleWaiting, deadline: deadline, onFailure: t.abort}
	if !t.getState().CanAbort() {
		r.onFailure = t.fail
	}
	return r
}

// extendSnapshot adds a read that holds from validFrom through validThrough. If
// the earlier reads are not known to hold then, it validates them first.
func (t *transaction) extendSnapshot(r *reader, validFrom, validThrough hlc.Timestamp, done func()) {
	t.validFrom = validFrom
	if t.validThrough == 0 || t.validThrough >= validFrom {
		if t.validThrough == 0 || validThrough < t.validThrough {
			t.validThrough = validThrough
		}
		done()
		return
	}
	t.mergeReadSpans()
	spans := slices.Clone(t.readSpans)
	for index := range t.keys {
		if entry := &t.keys[index]; entry.wasRead() {
			spans = append(spans, kv.MakePointSpan(entry.write.Key))
		}
	}
	r.validate(spans, t.validThrough, validThrough, func() {
		t.validThrough = validThrough
		done()
	})
}

// admitRead aborts and returns false if the read is invalid or past the limit.
func (t *transaction) admitRead(failure *parakvv1.Error, readTimestamp uint64, newReadCount int) bool {
	t.readCount += newReadCount
	if failure == nil && readTimestamp != 0 {
		failure = parakvv1.NewError(reasonInvalid, "read_timestamp=%d is set within a transaction", readTimestamp)
	}
	if failure == nil {
		failure = parakvv1.CheckLimit("read_key_count", t.readCount, parakvv1.MaxReadKeyCount)
	}
	if failure != nil {
		t.abort(failure)
	}
	return failure == nil
}

// applyOwnWrite returns the key as the transaction sees it. It aborts and returns
// false if the transaction's operations on the key fail on the committed version.
func (t *transaction) applyOwnWrite(entry *keyEntry, committed kv.Version) (kv.Version, bool) {
	if !entry.write.Overwrites() && !entry.write.Accepts(committed) {
		t.abortForCondition(entry.write.Key, nil)
		return kv.Version{}, false
	}
	return entry.write.Apply(committed), true
}

func (t *transaction) runGet(s *step) {
	if !t.admitRead(validateKeys(s.get.Keys), s.get.ReadTimestamp, 0) {
		return
	}
	indexes := make([]int, len(s.get.Keys))
	var unread []int
	for position, key := range s.get.Keys {
		indexes[position] = t.getOrCreateReadKeyIndex(key)
		entry := &t.keys[indexes[position]]
		if isCached := entry.wasRead() && !entry.isValueEvicted && (entry.isReserved || !s.get.ForUpdate); !isCached && !entry.write.Overwrites() {
			unread = append(unread, indexes[position])
		}
	}
	slices.Sort(unread)
	unread = slices.Compact(unread)
	if len(unread) == 0 {
		t.respondToGet(indexes)
		return
	}
	newReadCount := 0
	for _, index := range unread {
		if !t.keys[index].wasRead() {
			newReadCount++
		}
	}
	if !t.admitRead(nil, 0, newReadCount) {
		return
	}
	request := wire.Read{Keys: make([][]byte, len(unread)), Timestamp: t.validFrom, Fresh: true, Reserve: s.get.ForUpdate}
	for position, index := range unread {
		request.Keys[position] = t.keys[index].write.Key
		if request.Reserve {
			t.lockedGroups = append(t.lockedGroups, t.getGroup(&t.keys[index]))
		}
	}
	r := t.newReader(s.deadline)
	r.readKeys(request, func(result keyReadResult) {
		t.extendSnapshot(r, result.validFrom, result.validThrough, func() {
			for position, index := range unread {
				entry := &t.keys[index]
				entry.version, entry.isValueEvicted, entry.isUnsent = result.versions[position], false, entry.isUnsent || !entry.wasRead()
				entry.write.Requires, entry.write.ReadVersion = entry.write.Requires|kv.RequireVersion, entry.version.Timestamp
				entry.isReserved = entry.isReserved || request.Reserve
			}
			if t.respondToGet(indexes); t.getState() == commitstate.Open {
				t.limitCachedValues(unread)
			}
			t.runSteps()
		})
	})
}

// getOrCreateReadKeyIndex copies a new key, which would keep its request in memory.
func (t *transaction) getOrCreateReadKeyIndex(key []byte) int {
	newIndex := len(t.keys)
	index := t.getOrCreateKeyIndex(key)
	if index == newIndex {
		t.keys[index].write.Key = bytes.Clone(key)
		t.addRetainedBytes(len(key) + limits.ItemOverheadBytes)
	}
	return index
}

func (t *transaction) respondToGet(indexes []int) {
	response := &parakvv1.GetResponse{Rows: makeRows(len(indexes)), ReadTimestamp: uint64(t.getReadTimestamp())}
	byteCount := 0
	for position, index := range indexes {
		entry := &t.keys[index]
		version, isAccepted := t.applyOwnWrite(entry, entry.version)
		if !isAccepted {
			return
		}
		setRow(response.Rows[position], entry.write.Key, version)
		byteCount += len(entry.write.Key) + len(version.Value)
	}
	if t.admitRead(parakvv1.CheckLimit("read_bytes", byteCount, parakvv1.MaxReadBytes), 0, 0) {
		t.respondWithRows(&parakvv1.TransactionStepResponse{Result: &parakvv1.TransactionStepResponse_Get{Get: response}})
	}
}

// respondWithRows ends the running step. It aborts if the caller has no room for response.
func (t *transaction) respondWithRows(response *parakvv1.TransactionStepResponse) {
	if failure := AdmitRows(t.steps[0].caller, response.SizeVT()); failure != nil {
		t.context.Metrics.Count(metrics.RequestShed)
		t.abort(failure)
		return
	}
	t.takeStep().succeed(response)
}

func (t *transaction) runScan(s *step) {
	p, failure := newPage(s.scan)
	if _, isIssued := t.issuedTokens[string(s.scan.PageToken)]; failure == nil && len(s.scan.PageToken) > 0 && !isIssued {
		failure = parakvv1.NewError(reasonInvalid, "page_token is not from this transaction, so its earlier pages belong to another snapshot")
	}
	if !t.admitRead(failure, s.scan.ReadTimestamp, 1) {
		return
	}
	r, requestedSpan, requestedRowCount := t.newReader(s.deadline), p.span.Clone(), p.maxRowCount
	p.span = t.skipOverwrittenRows(requestedSpan, p.reverse)
	p.maxRowCount += min(t.countLeadingDeletions(p.span, p.reverse), math.MaxInt32-p.maxRowCount)
	var readPage func()
	neededRowCount, hasReserved := p.maxRowCount, false
	respondWithPage := func() {
		visited := p.getCoveredSpan()
		if len(p.rows) >= neededRowCount {
			p.rows, p.lastKey = p.rows[:neededRowCount], p.rows[neededRowCount-1].Key
		}
		// A read tells which keys the page covers. Once those are locked, it is repeated at a fresh timestamp.
		if covered := p.getCoveredSpan(); s.scan.ForUpdate && !covered.IsEmpty() && !t.reservedSpans.Covers(covered) {
			if p.resetRows(0, false); hasReserved && p.hasLimit() {
				// The first rows are being deleted, so the next reservation must extend past the page.
				p.maxRowCount = min(reservationGrowthFactor*p.maxRowCount, math.MaxInt32-1)
			}
			hasReserved = true
			t.reserveSpan(r, visited.Clone(), readPage)
			return
		}
		if p.span, p.maxRowCount = requestedSpan, requestedRowCount; !t.mergeOwnWrites(p) {
			return
		}
		t.addReadSpan(p.getCoveredSpan())
		c, id := t.Coordinator, t.meta.ID
		c.convertPage(p, func(response *parakvv1.ScanResponse) {
			if t := c.findOpenTransaction(id); t != nil {
				t.recordToken(response.NextPageToken)
				t.respondWithRows(&parakvv1.TransactionStepResponse{Result: &parakvv1.TransactionStepResponse_Scan{Scan: response}})
				t.runSteps()
			}
		})
	}
	raiseTimestamp := func(timestamp hlc.Timestamp, done func()) {
		timestamp = max(timestamp, t.validThrough)
		t.extendSnapshot(r, timestamp, timestamp, done)
	}
	readSnapshot := func() {
		t.validFrom = t.validThrough
		p.resetRows(t.validThrough, false)
		r.fillPage(p, p.span, 1, respondWithPage)
	}
	refreshSnapshot := func() {
		r.readClocks([]kv.Span{p.span}, func(timestamp hlc.Timestamp) {
			t.freshSpans = append(t.freshSpans[max(0, len(t.freshSpans)+1-maxFreshSpanCount):], p.span)
			raiseTimestamp(timestamp, readSnapshot)
		})
	}
	readPage = func() {
		switch {
		case p.timestamp != 0 && p.timestamp <= t.validThrough && slices.ContainsFunc(t.freshSpans, func(span kv.Span) bool { return span.Covers(p.span) }):
			readSnapshot()
		case p.timestamp == 0 && (p.hasLimit() || r.isWithinOneRange(p)):
			// Unless the page has newer commits, the earlier reads need no validation. The next page is not yet fresh.
			t.freshSpans = slices.DeleteFunc(t.freshSpans, func(span kv.Span) bool { return !span.Intersect(p.span).IsEmpty() })
			t.validThrough = t.getReadTimestamp()
			t.validFrom = t.validThrough
			r.fillFreshPage(p, t.validThrough, raiseTimestamp, func(isFresh bool) {
				if isFresh {
					respondWithPage()
				} else {
					refreshSnapshot()
				}
			})
		default:
			refreshSnapshot()
		}
	}
	t.admitFirstScan(r, p, readPage)
}

func (t *transaction) recordToken(token []byte) {
	if len(token) == 0 {
		return
	}
	if t.issuedTokens == nil {
		t.issuedTokens = map[string]struct{}{}
	}
	t.issuedTokens[string(token)] = struct{}{}
	t.addRetainedBytes(len(token))
}

// addReadSpan merges the spans whenever their number has doubled.
func (t *transaction) addReadSpan(span kv.Span) {
	t.addRetainedBytes(len(span.Start) + len(span.End) + limits.ItemOverheadBytes)
	if t.readSpans = append(t.readSpans, span.Clone()); len(t.readSpans) > 2*t.mergedSpanCount {
		t.mergeReadSpans()
	}
}

func (t *transaction) mergeReadSpans() {
	t.readSpans = kv.MergeSpans(t.readSpans)
	t.mergedSpanCount = len(t.readSpans)
}
