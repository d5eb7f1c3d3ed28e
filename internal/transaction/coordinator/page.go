package coordinator

import (
	"cmp"
	"math"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// page collects the rows of one scan response.
type page struct {
	// span is the keys that the page starts from.
	span        kv.Span
	reverse     bool
	timestamp   hlc.Timestamp
	maxRowCount int
	rows        []wire.Row
	byteCount   int
	// lastKey is the end of the page, or nil if the page reaches the end of span.
	lastKey []byte
	// skipDeadline is zero before the first read, and then the monotonic time from which the page may end at a key without a row.
	skipDeadline time.Duration
	// endDeadline is the monotonic time from which it ends at any key. isEnding is set while it reads that last key.
	endDeadline time.Duration
	isEnding    bool
	// largestRowBytes is the size of the largest row that a result had no room for.
	largestRowBytes int
	// expectedRangeBytes follows the sizes of the latest ranges.
	expectedRangeBytes int
	// isLimitFinal is set if a page that reaches maxRowCount needs no token.
	isLimitFinal bool
	// checksFreshness asks the groups for commits above timestamp. newerTimestamp is zero, or above those.
	checksFreshness bool
	newerTimestamp  hlc.Timestamp
	// hasResult is set once the page has consumed a result at timestamp.
	hasResult bool
}

func parseSpan(span *parakvv1.Span) (kv.Span, *parakvv1.Error) {
	parsed := kv.Span{Start: span.GetStart(), End: span.GetEnd()}
	if len(parsed.End) > 0 && string(parsed.Start) > string(parsed.End) {
		return parsed, parakvv1.NewError(reasonInvalid, "span start %.200q is above its end %.200q", parsed.Start, parsed.End)
	}
	// A bound may be the successor of the longest key.
	return parsed, parakvv1.CheckLimit("span_bound_bytes", max(len(parsed.Start), len(parsed.End)), parakvv1.MaxKeyBytes+1)
}

// newPage returns an empty page. Its timestamp is zero if the request pins none.
func newPage(request *parakvv1.ScanRequest) (*page, *parakvv1.Error) {
	span, failure := parseSpan(request.GetSpan())
	if failure != nil {
		return nil, failure
	}
	p := &page{
		span: span, reverse: request.GetReverse(), timestamp: hlc.Timestamp(request.GetReadTimestamp()),
		maxRowCount: cmp.Or(int(min(request.GetLimit(), math.MaxInt32)), math.MaxInt32), isLimitFinal: request.GetIsLimitFinal(),
	}
	if len(request.GetPageToken()) == 0 {
		return p, nil
	}
	token, err := decodePageToken(request.PageToken)
	if err != nil {
		return nil, parakvv1.NewError(reasonInvalid, "page_token: %v", err)
	}
	if token.timestamp == 0 || parakvv1.ValidateKey(token.lastKey) != nil || !span.Contains(token.lastKey) {
		return nil, parakvv1.NewError(reasonInvalid, "page_token does not belong to this span")
	}
	if p.reverse != token.reverse {
		return nil, parakvv1.NewError(reasonInvalid, "reverse=%t differs from the page_token's %t", p.reverse, token.reverse)
	}
	if p.timestamp != 0 && p.timestamp != token.timestamp {
		return nil, parakvv1.NewError(reasonInvalid, "read_timestamp=%d differs from the page_token's %d", p.timestamp, token.timestamp)
	}
	_, p.span = span.SplitAfter(token.lastKey, p.reverse)
	p.timestamp = token.timestamp
	return p, nil
}

// add appends a row and reports whether the page has room for more.
func (p *page) add(row wire.Row) bool {
	var previousKey []byte
	if len(p.rows) > 0 {
		previousKey = p.rows[len(p.rows)-1].Key
	}
	p.span.CheckScanKey(previousKey, row.Key, p.reverse)
	if len(p.rows) == cap(p.rows) {
		// append grows a long slice by a quarter, which copies each row five times.
		p.rows = slices.Grow(p.rows, len(p.rows))
	}
	p.rows, p.byteCount = append(p.rows, row), p.byteCount+row.CountBytes()
	if len(p.rows) < p.maxRowCount && p.byteCount < pageBytes {
		return true
	}
	p.lastKey = row.Key
	return false
}

func (p *page) hasLimit() bool { return p.maxRowCount < math.MaxInt32 }

func (p *page) needsToken() bool {
	return p.lastKey != nil && (!p.isLimitFinal || len(p.rows) < p.maxRowCount)
}

// resetRows empties the page for a read at timestamp.
func (p *page) resetRows(timestamp hlc.Timestamp, checksFreshness bool) {
	p.rows, p.byteCount, p.lastKey, p.timestamp, p.checksFreshness, p.newerTimestamp = nil, 0, nil, timestamp, checksFreshness, 0
	p.skipDeadline, p.isEnding, p.hasResult = 0, false, false
}

// observeFreshness precedes the rows of result. If the first result was read at its NewerTimestamp, the page continues at that one.
func (p *page) observeFreshness(result *wire.ScanResult) {
	if !p.hasResult && result.IsAtNewerTimestamp() {
		p.timestamp = result.NewerTimestamp
	} else {
		p.newerTimestamp = max(p.newerTimestamp, result.NewerTimestamp)
	}
	p.hasResult = true
}

func (p *page) getCoveredSpan() kv.Span {
	if p.lastKey == nil {
		return p.span
	}
	covered, _ := p.span.SplitAfter(p.lastKey, p.reverse)
	return covered
}

// makeRows returns rowCount empty rows that share one allocation.
func makeRows(rowCount int) []*parakvv1.Row {
	rows, storage := make([]*parakvv1.Row, rowCount), make([]parakvv1.Row, rowCount)
	for index := range rows {
		rows[index] = &storage[index]
	}
	return rows
}

func setRow(row *parakvv1.Row, key []byte, version kv.Version) {
	row.Key, row.Value, row.Exists, row.CommitTimestamp = key, version.Value, version.Exists, uint64(version.GetCommitTimestamp())
}

// maxInlineRowCount rows take a loop about 200 µs to convert.
const maxInlineRowCount = 2048

// convertPage passes the response to done, after it has converted a long page beside the loop.
func (c *Coordinator) convertPage(p *page, done func(*parakvv1.ScanResponse)) {
	if len(p.rows) <= maxInlineRowCount {
		done(p.toResponse())
		return
	}
	var response *parakvv1.ScanResponse
	c.context.RunInBackground(func() { response = p.toResponse() }, func() { done(response) })
}

func (p *page) toResponse() *parakvv1.ScanResponse {
	response := &parakvv1.ScanResponse{Rows: makeRows(len(p.rows)), ReadTimestamp: uint64(p.timestamp)}
	for index, row := range p.rows {
		setRow(response.Rows[index], row.Key, row.Version)
	}
	if p.needsToken() {
		response.NextPageToken = encodePageToken(pageToken{timestamp: p.timestamp, reverse: p.reverse, lastKey: p.lastKey})
	}
	return response
}
