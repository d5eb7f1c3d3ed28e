package chaos

import (
	"context"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

// ZoneOutageMetrics cover the requests that ran while the zone was down.
type ZoneOutageMetrics struct {
	// ResumeMS is the longest that any of them waited.
	ResumeMS          float64 `json:"resume_ms"`
	OutageServedCount int     `json:"outage_served_count"`
}

// runZoneOutage fails every node of a zone that holds leases. The other zones must take over all
// leases and serve every request, also while the zone returns.
func (r *run) runZoneOutage(ctx context.Context) error {
	r.report.Failure = r.config.Failure
	main, err := r.newMainLoad(ctx, r.clients)
	if err != nil {
		return err
	}
	var outage interval
	err = runUnderLoad(ctx, func() error {
		outage.start = r.readClock()
		if err := r.failNodes(ctx, r.config.Failure, r.listZoneNodes(sampleElement(r.random, r.partitions).getLeaseholder().Zone)...); err != nil {
			return err
		}
		if err := timers.SleepFor(ctx, r.config.Duration); err != nil {
			return err
		}
		_, err := r.waitForNodes(ctx, "every group to serve without one replica", func(t nodeTotals) bool {
			return r.hasAllLeases(t) && t.underReplicatedCount == r.report.GroupCount
		})
		if outage.end = r.readClock(); err != nil {
			return err
		}
		return r.healCluster(ctx)
	}, main)
	main.requireService(interval{0, unboundedEnd})
	summary := main.summarizeStalls(outage.start, outage.end)
	r.report.ZoneOutageMetrics = &ZoneOutageMetrics{ResumeMS: summary.getMaxStallMS(), OutageServedCount: summary.servedCount}
	return err
}
