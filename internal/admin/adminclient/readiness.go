package adminclient

import (
	"context"
	"fmt"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

const readinessPollInterval = 20 * time.Millisecond

// ReportLeases receives how many of a cluster's ranges have a leaseholder.
type ReportLeases func(leasedRangeCount, rangeCount int)

// WaitUntilServing waits until the nodes at addresses accept requests and hold
// the lease of every range. When ctx ends, the error says what was missing.
func (p *Pool) WaitUntilServing(ctx context.Context, addresses []string, report ReportLeases) error {
	var missing error
	for {
		err := p.checkServing(ctx, addresses, report)
		if err == nil {
			return nil
		}
		if missing == nil || ctx.Err() == nil {
			missing = err
		}
		if err := timers.SleepFor(ctx, readinessPollInterval); err != nil {
			return fmt.Errorf("%w: %w", err, missing)
		}
	}
}

func (p *Pool) checkServing(ctx context.Context, addresses []string, report ReportLeases) error {
	if err := p.CheckHealth(ctx, addresses); err != nil {
		return err
	}
	description, err := p.DescribeCluster(ctx, addresses)
	if err != nil {
		return err
	}
	leasedRangeCount := 0
	for _, status := range p.GetStatuses(ctx, addresses) {
		leasedRangeCount += int(status.GetLeasedRangeCount())
	}
	report(leasedRangeCount, int(description.RangeCount))
	if leasedRangeCount != int(description.RangeCount) {
		return fmt.Errorf("leased_range_count=%d, expected range_count=%d", leasedRangeCount, description.RangeCount)
	}
	return nil
}
