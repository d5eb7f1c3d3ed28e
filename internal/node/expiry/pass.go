package expiry

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

const (
	// pageTimeout covers a failover and one repetition of a lost request.
	pageTimeout = 5 * time.Second
	// maxRequestSpanCount limits the spans of one request.
	maxRequestSpanCount = 128
	// The delay before a repetition doubles within these bounds, until a page makes progress.
	minRetryDelay = 5 * time.Millisecond
	maxRetryDelay = time.Second
	never         = time.Duration(math.MaxInt64)
)

// pass covers a set of spans once.
type pass struct {
	deleter *Deleter
	// request has all fields of the next request but its spans.
	request wire.DeleteRows
	// callBudget is the number of further calls that may be outstanding. Passes may share it.
	callBudget *int
	// onPage takes each result that is not postponed, and the time that it took. It returns the pause before the group's next page.
	onPage func(result *wire.DeleteRowsResult, elapsed time.Duration) (pause time.Duration)
	// cursors is empty once the pass has finished.
	cursors []*cursor
}

// cursor has the keys of one group that a pass has yet to cover.
type cursor struct {
	group kv.GroupID
	// spans are sorted. Once they are covered, they are replaced with skippedSpans, which had locked rows.
	spans, skippedSpans []kv.Span
	// isRevisiting is set from the first such replacement on.
	isRevisiting bool
	// call is outstanding unless it is nil.
	call       *router.Call
	dueAt      time.Duration
	retryDelay time.Duration
	// stallCause explains retryDelay to an operator.
	stallCause string
}

// addSpans takes sorted spans, and adds a cursor for each group that has any of their keys.
func (p *pass) addSpans(spans []kv.Span) (added []*cursor) {
	cursorsByGroup := map[kv.GroupID]*cursor{}
	for _, span := range spans {
		for group, part := range p.deleter.loop.Directory.SplitSpan(span) {
			if cursorsByGroup[group] == nil {
				cursorsByGroup[group] = &cursor{group: group}
				added = append(added, cursorsByGroup[group])
			}
			cursorsByGroup[group].spans = append(cursorsByGroup[group].spans, part)
		}
	}
	p.cursors = append(p.cursors, added...)
	return added
}

// startDueCalls returns when to call it again, unless a response arrives first.
func (p *pass) startDueCalls() (nextDueAt time.Duration) {
	nextDueAt = never
	for _, c := range p.cursors {
		switch {
		case c.call != nil:
		case c.dueAt > p.deleter.loop.Now:
			nextDueAt = min(nextDueAt, c.dueAt)
		case *p.callBudget > 0:
			p.startCall(c)
		}
	}
	return nextDueAt
}

func (p *pass) startCall(c *cursor) {
	spans, startedAt := c.spans[:min(len(c.spans), maxRequestSpanCount)], p.deleter.loop.Now
	request := p.request
	request.Spans = kv.MakeSpanSet(slices.Clone(spans))
	*p.callBudget--
	c.call = p.deleter.router.Call(c.group, &request, startedAt+pageTimeout, func(response wire.Message) {
		*p.callBudget++
		c.call, p.deleter.nextTickAt = nil, 0
		switch response := response.(type) {
		case *wire.DeleteRowsResult:
			p.handleResult(c, len(spans), response, p.deleter.loop.Now-startedAt)
		case *wire.RowDisputed:
			p.delayCursor(c, response.DescribeCause(c.group))
		case *router.Moved:
			p.removeCursor(c)
			for _, successor := range p.addSpans(kv.MergeSpans(slices.Concat(c.skippedSpans, c.spans))) {
				successor.retryDelay = c.retryDelay
				p.delayCursor(successor, fmt.Sprintf("group=%d is in a handover", c.group))
			}
		default:
			p.delayCursor(c, fmt.Sprintf("the leaseholder of group=%d does not respond", c.group))
		}
	})
}

func (p *pass) handleResult(c *cursor, spanCount int, result *wire.DeleteRowsResult, elapsed time.Duration) {
	stallCause := ""
	if result.BlockingKey != nil {
		stallCause = fmt.Sprintf("group=%d waits for a lock on key=%.200q", c.group, result.BlockingKey)
	} else if result.IsPostponed {
		stallCause = fmt.Sprintf("group=%d is in a handover, or takes no writes", c.group)
	}
	if result.IsPostponed {
		p.delayCursor(c, stallCause)
		return
	}
	if result.BlockingKey != nil {
		skipped := kv.Span{Start: result.BlockingKey, End: kv.NextKey(result.LastSkippedKey)}.Clone()
		ownParts, _ := kv.MakeSpanSet(c.spans[:spanCount]).Partition([]kv.Span{skipped})
		c.skippedSpans, c.stallCause = append(c.skippedSpans, ownParts...), stallCause
	}
	if result.RowCount > 0 || !c.isRevisiting {
		c.retryDelay = 0
	}
	c.spans, c.dueAt = trimSpans(c.spans, spanCount, result.ResumeKey), p.deleter.loop.Now+p.onPage(result, elapsed)
	switch {
	case len(c.spans) > 0:
	case len(c.skippedSpans) > 0:
		c.spans, c.skippedSpans, c.isRevisiting = c.skippedSpans, nil, true
		p.delayCursor(c, c.stallCause)
	default:
		p.removeCursor(c)
	}
}

// trimSpans removes the keys below resumeKey from spans, or the first spanCount spans if it is nil.
func trimSpans(spans []kv.Span, spanCount int, resumeKey []byte) []kv.Span {
	if resumeKey == nil {
		return spans[spanCount:]
	}
	remainder := kv.Span{Start: bytes.Clone(resumeKey)}
	for ; len(spans) > 0; spans = spans[1:] {
		spans[0] = spans[0].Intersect(remainder)
		if !spans[0].IsEmpty() {
			break
		}
	}
	return spans
}

func (p *pass) delayCursor(c *cursor, stallCause string) {
	c.retryDelay = min(max(2*c.retryDelay, minRetryDelay), maxRetryDelay)
	c.dueAt, c.stallCause = p.deleter.loop.Now+c.retryDelay, stallCause
}

func (p *pass) removeCursor(removed *cursor) {
	p.cursors = slices.DeleteFunc(p.cursors, func(c *cursor) bool { return c == removed })
}

// cancelPass ends the pass. A request that was sent may still take effect.
func (p *pass) cancelPass() {
	for _, c := range p.cursors {
		if c.call != nil {
			p.deleter.router.Cancel(c.call)
			*p.callBudget++
		}
	}
	p.cursors = nil
}

// hasUnvisitedKeys reports whether the pass has more to do than to return to locked keys.
func (p *pass) hasUnvisitedKeys() bool {
	return slices.ContainsFunc(p.cursors, func(c *cursor) bool { return !c.isRevisiting })
}

// describeStall returns why a group has made no progress for about a second, or the empty string.
func (p *pass) describeStall() string {
	for _, c := range p.cursors {
		if c.retryDelay == maxRetryDelay {
			return c.stallCause
		}
	}
	return ""
}
