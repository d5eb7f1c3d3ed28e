package coordinator

import (
	"cmp"
	"math"
	"slices"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/codec"
	"github.com/lemonfield-pay/parakv/internal/hlc"
	"github.com/lemonfield-pay/parakv/internal/kv"
	"github.com/lemonfield-pay/parakv/internal/router"
	"github.com/lemonfield-pay/parakv/internal/wire"
)

const (
	// pageBytes ends a page. With one more row, that stays below gRPC's default 4 MiB.
	pageBytes = 2 << 20
	// A scan reads a window of ranges in parallel. Each range may return
	// shareFactor times its share of a page, and one that has more shrinks the
	// window by that factor.
	shareFactor     = 4
	maxWindowGrowth = 16
	maxWindowSize   = 512

	pageTokenVersion = 2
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
}

// pageToken resumes a scan after lastKey.
type pageToken struct {
	timestamp hlc.Timestamp
	reverse   bool
	lastKey   []byte
}

func (p *pageToken) Code(c *codec.Codec) {
	c.Version("page_token", pageTokenVersion)
	codec.Fixed(c, &p.timestamp)
	c.Bool(&p.reverse)
	c.Bytes(&p.lastKey)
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
		maxRowCount: cmp.Or(int(min(request.GetLimit(), math.MaxInt32)), math.MaxInt32),
	}
	if len(request.GetPageToken()) == 0 {
		return p, nil
	}
	var token pageToken
	if err := codec.Decode(request.PageToken, &token); err != nil {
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

// estimateWindowSize returns the number of ranges that fill the rest of the page,
// if they are like the last rangeCount, which had rowCount rows of byteCount bytes.
func (p *page) estimateWindowSize(rangeCount, rowCount, byteCount int) int {
	size := min(rangeCount*maxWindowGrowth, maxWindowSize)
	if rowCount == 0 {
		return size
	}
	expected := min(rangeCount*(p.maxRowCount-len(p.rows))/rowCount, rangeCount*(pageBytes-p.byteCount)/byteCount)
	// A window that falls short costs another round trip.
	return min(size, expected+expected/8+2)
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
	row.Key, row.Value, row.Exists, row.CommitTimestamp = key, version.Value, version.Exists, uint64(version.Timestamp)
}

func (p *page) toResponse() *parakvv1.ScanResponse {
	response := &parakvv1.ScanResponse{Rows: makeRows(len(p.rows)), ReadTimestamp: uint64(p.timestamp)}
	for index, row := range p.rows {
		setRow(response.Rows[index], row.Key, row.Version)
	}
	if p.lastKey != nil {
		response.NextPageToken = codec.Append(nil, &pageToken{timestamp: p.timestamp, reverse: p.reverse, lastKey: p.lastKey})
	}
	return response
}

// fillPage reads remaining at the page's timestamp, windowSize ranges at a time.
func (r *reader) fillPage(p *page, remaining kv.Span, windowSize int, done func()) {
	directory := r.context.Directory
	first, end := directory.FindRangeIndexes(remaining)
	if first == end {
		done()
		return
	}
	count := min(windowSize, end-first)
	results, calls, consumedCount := make([]*wire.ScanResult, count), make([]*router.Call, count), 0
	initialRowCount, initialBytes := len(p.rows), p.byteCount
	endWindow := func() {
		for _, call := range calls {
			r.router.Cancel(call)
		}
	}
	getUnconsumed := func() kv.Span {
		if p.reverse {
			return remaining.Intersect(kv.Span{End: directory.GetRangeSpan(end - 1 - consumedCount).End})
		}
		return remaining.Intersect(kv.Span{Start: directory.Ranges[first+consumedCount].Start})
	}
	r.restart = func() { r.fillPage(p, getUnconsumed(), windowSize, done) }
	// consume takes results in key order, so a lock beyond the page delays nothing.
	consume := func() {
		for ; consumedCount < count && results[consumedCount] != nil; consumedCount++ {
			result := results[consumedCount]
			if result.IsShed && len(p.rows) == 0 {
				r.fail(newReadOverloadError())
				return
			} else if result.IsShed {
				// The scan's own window may have spent the budget, so a retry could fail for ever.
				p.lastKey = p.rows[len(p.rows)-1].Key
				endWindow()
				done()
				return
			}
			for _, row := range result.Rows {
				if !p.add(row) {
					endWindow()
					done()
					return
				}
			}
			if result.Truncated {
				endWindow()
				_, rest := remaining.SplitAfter(result.Rows[len(result.Rows)-1].Key, p.reverse)
				r.fillPage(p, rest, max(1, windowSize/shareFactor), done)
				return
			}
		}
		switch {
		case consumedCount < count:
		case count == end-first:
			done()
		default:
			r.fillPage(p, getUnconsumed(), p.estimateWindowSize(count, len(p.rows)-initialRowCount, p.byteCount-initialBytes), done)
		}
	}
	freeBytes := pageBytes - p.byteCount
	for position := range count {
		index := first + position
		if p.reverse {
			index = end - 1 - position
		}
		request := &wire.Scan{
			Reader: r.transaction, Span: directory.GetRangeSpan(index).Intersect(remaining), Timestamp: p.timestamp, Reverse: p.reverse,
			MaxRowCount: uint32(p.maxRowCount - len(p.rows)), MaxBytes: uint32(min(freeBytes, freeBytes*shareFactor/count)),
		}
		calls[position] = startCall(r, directory.Ranges[index].Group, request, func(result *wire.ScanResult) {
			if results[position] = result; r.holdRows(result.Rows) {
				consume()
			}
		})
	}
}
