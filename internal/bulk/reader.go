package bulk

import (
	"context"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/kv"
)

// A leaseholder reads a page on its event loop, so pages are small.
const (
	targetPageBytes   = 256 << 10
	maxPageRowCount   = 2048
	firstPageRowCount = 64
)

// PageScanner is a *client.DB or a *client.Snapshot.
type PageScanner interface {
	ScanPage(context.Context, client.Span, client.ScanOptions) (client.Page, error)
}

// Page is all rows of a span.
type Page struct {
	Span kv.Span
	Rows []client.Row
	Totals
}

// ReadSpan visits adjacent pages of one snapshot that cover span, until visit
// returns an error.
func (c *Cluster) ReadSpan(ctx context.Context, scanner PageScanner, span kv.Span, visit func(Page) error) error {
	options := client.ScanOptions{Limit: firstPageRowCount}
	for remaining := span; ; {
		var result client.Page
		if err := c.sendRequest(ctx, func() (err error) {
			result, err = scanner.ScanPage(ctx, client.Span(span), options)
			return err
		}); err != nil {
			return err
		}
		options.PageToken = result.NextPageToken
		page, isLast := Page{Span: remaining, Rows: result.Rows, Totals: Totals{RowCount: int64(len(result.Rows))}}, len(result.NextPageToken) == 0
		for index := range page.Rows {
			page.ByteCount += int64(len(page.Rows[index].Key) + len(page.Rows[index].Value))
		}
		if !isLast {
			if page.RowCount == 0 {
				continue
			}
			page.Span, remaining = remaining.SplitAfter(page.Rows[page.RowCount-1].Key, false)
			options.Limit = int(min(max(targetPageBytes*page.RowCount/page.ByteCount, 1), maxPageRowCount))
		}
		if err := c.throttle.waitForBytes(ctx, page.ByteCount); err != nil {
			return err
		}
		if err := visit(page); err != nil || isLast || remaining.IsEmpty() {
			return err
		}
	}
}
