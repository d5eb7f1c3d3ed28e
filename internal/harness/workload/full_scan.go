package workload

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/lemonfield-pay/parakv/client"
)

// maxScanCount bounds Config.ScanCount.
const maxScanCount = 1024

// repeatFullScans reads all keys again and again, as a careless client would: without a pause or the mark of background
// work. It adds the rows that arrive while isMeasured to rowCount, and returns once isLoadOver is set.
func repeatFullScans(ctx context.Context, db *client.DB, isLoadOver *atomic.Bool, isMeasured func() bool, rowCount *atomic.Int64) error {
	var options client.ScanOptions
	for !isLoadOver.Load() {
		page, err := RetryThroughOutage(ctx, func() (client.Page, error) { return db.ScanPage(ctx, client.Span{}, options) })
		if err != nil {
			return fmt.Errorf("scan all keys: %w", err)
		}
		if isMeasured() {
			rowCount.Add(int64(len(page.Rows)))
		}
		options.PageToken = page.NextPageToken
	}
	return nil
}
