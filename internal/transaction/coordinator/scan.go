package coordinator

import (
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

const (
	// pageBytes ends a page. With one more row, that stays below gRPC's default 4 MiB.
	pageBytes = 2 << 20
	// maxResultRowCount rows of one range take a loop about 0.3 ms to encode or decode. Further ones take another round trip.
	maxResultRowCount = 4096
	// A scan reads a window of ranges in parallel. Each range may return
	// shareFactor times its share of a page. One that has more takes further round trips.
	shareFactor     = 4
	maxWindowGrowth = 16
	maxWindowSize   = 512
	// A window that exceeds the bulk lane requests rangeSlackFactor times the expected size of each range, and at least
	// 1/maxLaneRangeCount of the lane. Smaller limits would truncate a whole window of ranges that follow empty ones.
	rangeSlackFactor  = 2
	maxLaneRangeCount = 16

	// A page ends early once it has passed keys without a visible row for maxSkipDuration, or
	// for 1/skipTimeoutDivisor of its remaining time. A fresh page may be read three times.
	maxSkipDuration    = 500 * time.Millisecond
	skipTimeoutDivisor = 4
	// Any page ends early after 1/endTimeoutDivisor of its remaining time.
	endTimeoutDivisor = 3
	// Waits and repeated reads restart that time. Outside a transaction, a page ends at the latest
	// after lastEndPercent of its timeout, which leaves time to read after the longest wait for a reservation.
	lastEndPercent = 60
)

func (p *page) startTimers(r *reader) {
	now, deadline := r.context.Now, r.deadline
	p.skipDeadline = now + min(maxSkipDuration, (deadline-now)/skipTimeoutDivisor)
	p.endDeadline = min(now+(deadline-now)/endTimeoutDivisor, deadline-r.clientTimeout*(100-lastEndPercent)/100)
}

// isSmall reports whether the page's next window, of rangeCount ranges, stays outside the bulk lane.
func (p *page) isSmall(rangeCount, smallBytes int) bool {
	// The rest of a page that barely exceeds a small result would otherwise yield to commits, and its first rows might be read in vain.
	isNearlyFull := p.byteCount < 2*smallBytes && p.estimateRemainingBytes() <= rangeSlackFactor*smallBytes
	return rangeCount <= maxWindowGrowth && (p.byteCount < smallBytes || isNearlyFull) && p.largestRowBytes <= smallBytes
}

// estimateRemainingBytes returns rangeSlackFactor times the size of the rows that the page's limit still
// permits, if they are like its earlier ones. It is pageBytes without such rows or without a limit.
func (p *page) estimateRemainingBytes() int {
	if len(p.rows) == 0 || !p.hasLimit() {
		return pageBytes
	}
	return min(rangeSlackFactor*(p.maxRowCount-len(p.rows))*p.byteCount/len(p.rows), pageBytes)
}

// isCheaperToFinish reports whether the rest of a fresh page is smaller than its rows, which an early end would read again for a token.
func (p *page) isCheaperToFinish() bool {
	return p.checksFreshness && p.isLimitFinal && p.estimateRemainingBytes() <= p.byteCount
}

// estimateReservationBytes returns the memory that the page needs for a window of rangeCount ranges. With the
// largest reservation for each, a backlog of scans that barely exceed a small result would run a few at a time.
func (p *page) estimateReservationBytes(rangeCount int) int {
	remainingBytes := max(p.estimateRemainingBytes(), p.largestRowBytes)
	if rangeCount > 1 || remainingBytes >= pageBytes {
		return parakvv1.MaxReadBytes
	}
	return p.byteCount + remainingBytes
}

// observeRange takes a result with a limit of maxBytes. The estimate rises at once and falls
// slowly, because the rest of a truncated range costs a round trip that overlaps with no other.
func (p *page) observeRange(byteCount, maxBytes int, isTruncated bool) {
	if isTruncated {
		byteCount = min(2*maxBytes, pageBytes)
	}
	p.expectedRangeBytes = max(byteCount, (3*p.expectedRangeBytes+byteCount)/4)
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
		r.releaseRows()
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
