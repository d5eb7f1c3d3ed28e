package bulk

import (
	"context"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// A leaseholder reads a page on its event loop, so pages are small.
const (
	targetPageBytes   = 256 << 10
	maxPageRowCount   = 2048
	firstPageRowCount = 64
	maxPageGrowth     = 8
)

// Page is all rows of a span.
type Page struct {
	Span kv.Span
	Rows []client.Row
	Totals
}

// pageSize is the limits of the next request. Where ranges are smaller than a
// page, it asks for whole ranges that probably fit: a coordinator reads ranges in
// parallel, and discards what exceeds the row limit.
type pageSize struct{ rowCount, rangeCount int64 }

// adjustTo follows a page that covered rangeCount ranges.
func (s *pageSize) adjustTo(page Totals, rangeCount int64) {
	if page.RowCount == 0 {
		s.rangeCount = (rangeCount + 1) * maxPageGrowth
		return
	}
	s.rowCount = min(max(targetPageBytes*page.RowCount/page.ByteCount, 1), maxPageRowCount)
	s.rangeCount = max(min(rangeCount*s.rowCount*7/8/page.RowCount, rangeCount*maxPageGrowth), 1)
}

// ReadSpan visits adjacent pages that cover span, until visit returns an error.
func (c *Cluster) ReadSpan(ctx context.Context, snapshot *client.Snapshot, span kv.Span, visit func(Page) error) error {
	for size := (pageSize{rowCount: firstPageRowCount, rangeCount: maxPageGrowth}); ; {
		ranges := c.GetRanges(ctx)
		page, err := c.readPage(ctx, snapshot, ranges.limitSpan(span, size.rangeCount), int(size.rowCount))
		if err == nil {
			err = visit(page)
		}
		if err != nil || string(page.Span.End) == string(span.End) {
			return err
		}
		span.Start = page.Span.End
		size.adjustTo(page.Totals, ranges.CountEndingRanges(page.Span))
	}
}

// readPage returns a page from the start of span.
func (c *Cluster) readPage(ctx context.Context, snapshot *client.Snapshot, span kv.Span, maxRowCount int) (Page, error) {
	var result client.Page
	for isFirst := true; isFirst || (len(result.Rows) == 0 && len(result.NextPageToken) > 0); isFirst = false {
		options := client.ScanOptions{Limit: maxRowCount, PageToken: result.NextPageToken}
		if err := c.sendRequest(ctx, func() (err error) {
			result, err = snapshot.ScanPage(client.MarkBackground(ctx), client.Span(span), options)
			return err
		}); err != nil {
			return Page{}, err
		}
	}
	page := Page{Span: span, Rows: result.Rows, Totals: Totals{RowCount: int64(len(result.Rows))}}
	for index := range page.Rows {
		page.ByteCount += int64(len(page.Rows[index].Key) + len(page.Rows[index].Value))
	}
	if len(result.NextPageToken) > 0 {
		page.Span.End = kv.NextKey(page.Rows[page.RowCount-1].Key)
	}
	return page, c.throttle.waitForBytes(ctx, page.ByteCount)
}
