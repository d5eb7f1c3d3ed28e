package coordinator

import (
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

const (
	// pageBytes ends a page. With one more row, that stays below gRPC's default 4 MiB.
	pageBytes = 2 << 20
	// maxResultRowCount rows of one range take a loop about 0.3 ms to encode or decode. Further ones take another round trip.
	maxResultRowCount = 4096
	// A scan reads a window of ranges in parallel. Each range may return
	// shareFactor times its share of a page, and one that has more shrinks the
	// window by that factor.
	shareFactor     = 4
	maxWindowGrowth = 16
	maxWindowSize   = 512

	// A page ends early once it has passed keys without a visible row for maxSkipDuration, or
	// for 1/skipTimeoutDivisor of its remaining time. A fresh page may be read three times.
	maxSkipDuration    = 500 * time.Millisecond
	skipTimeoutDivisor = 4
)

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

// isWithinOneRange reports whether a scan of the whole span asks one group.
func (r *reader) isWithinOneRange(p *page) bool {
	first, end := r.context.Directory.FindRangeIndexes(p.span)
	return end-first == 1
}

// fillFreshPage reads at timestamp without asking for clocks, so it involves only the groups that the page reaches.
// If those have newer commits, it calls raiseTimestamp and reads the same keys again. isFresh is false if
// they no longer fill the page. Keys beyond the page may have newer commits in either case.
func (r *reader) fillFreshPage(p *page, timestamp hlc.Timestamp, raiseTimestamp func(hlc.Timestamp, func()), done func(isFresh bool)) {
	p.resetRows(timestamp, true)
	r.fillPage(p, p.span, 1, func() {
		if p.newerTimestamp == 0 {
			done(true)
			return
		}
		checkedSpan, isWholeSpan, newerTimestamp := p.getCoveredSpan(), p.lastKey == nil, p.newerTimestamp
		r.releaseBytes()
		raiseTimestamp(newerTimestamp, func() {
			p.resetRows(newerTimestamp, false)
			r.fillPage(p, checkedSpan, 1, func() { done(isWholeSpan || p.lastKey != nil) })
		})
	})
}

// shortenBounds returns a part of remaining that covers requested. It rounds a bound inward
// if that is far longer than those of requested, because the request to each range repeats it.
func shortenBounds(remaining, requested kv.Span) kv.Span {
	const extraBoundBytes = 256
	maxBoundBytes := extraBoundBytes + max(len(requested.Start), len(requested.End))
	if len(remaining.Start) > maxBoundBytes {
		remaining.Start = kv.MakePrefixSpan(remaining.Start[:maxBoundBytes]).End
	}
	remaining.End = remaining.End[:min(len(remaining.End), maxBoundBytes)]
	return remaining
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
	failures := make([]*parakvv1.Error, count)
	if p.skipDeadline == 0 {
		p.skipDeadline = r.context.Now + min(maxSkipDuration, (r.deadline-r.context.Now)/skipTimeoutDivisor)
	}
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
	// consume takes results in key order, so a lock or a failure beyond the page has no effect.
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
			p.newerTimestamp = max(p.newerTimestamp, result.NewerTimestamp)
			for _, row := range result.Rows {
				if !p.add(row) {
					endWindow()
					done()
					return
				}
			}
			if len(result.ResumeKey) > 0 {
				p.lastKey = result.ResumeKey
				endWindow()
				done()
				return
			}
			if result.Truncated && len(result.Rows) == 0 {
				endWindow()
				r.fillPage(p, getUnconsumed(), 1, done)
				return
			} else if result.Truncated {
				endWindow()
				_, rest := remaining.SplitAfter(result.Rows[len(result.Rows)-1].Key, p.reverse)
				r.fillPage(p, rest, max(1, windowSize/shareFactor), done)
				return
			}
		}
		switch {
		case consumedCount < count && failures[consumedCount] != nil:
			r.fail(failures[consumedCount])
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
		span := directory.GetRangeSpan(index).Intersect(remaining)
		request := &wire.Scan{
			Reader: r.transaction, Span: span, Timestamp: p.timestamp, Reverse: p.reverse, IsFresh: p.checksFreshness,
			MaxRowCount: uint32(min(p.maxRowCount-len(p.rows), maxResultRowCount)), MaxBytes: uint32(min(freeBytes, freeBytes*shareFactor/count)),
			SkipMicroseconds: uint32(max(p.skipDeadline-r.context.Now, 0).Microseconds()), RemainingSpan: shortenBounds(remaining, span),
		}
		if position > 0 {
			// One whole row per range could total hundreds of pages. The first range guarantees progress.
			request.MaxRowBytes = uint32(pageBytes * shareFactor / count)
		}
		calls[position] = startFallibleCall(r, directory.Ranges[index].Group, request, func(result *wire.ScanResult) {
			if results[position] = result; r.holdRows(result.Rows) {
				consume()
			}
		}, func(failure *parakvv1.Error) {
			failures[position] = failure
			consume()
		})
	}
}
