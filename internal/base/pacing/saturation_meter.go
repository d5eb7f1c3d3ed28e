package pacing

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

const (
	// reportLifetime spans several measurements, because a saturated peer sends few frames.
	reportLifetime = 5 * measurementInterval
	// intervalPerQueueing is above 1 because a transaction waits for its slowest leaseholder, not for the median one.
	intervalPerQueueing = 2
	// saturationIntervalPerSquaredPeer limits the interval to 32 ms for 20 leaseholders, and to 8 ms
	// for 10. A smaller cluster has too few frames to gain from a long interval.
	saturationIntervalPerSquaredPeer = 8 * intervalPerSquaredPeer
	// minSaturationInterval keeps the ordinary queueing of a busy cluster from counting as saturation.
	minSaturationInterval = 32 * minInterval
	// The interval falls by 1/saturationDecayDivisor per measurement, which halves it in 0.4 s. The
	// queueing ends because the interval is long, so returning at once would saturate the cluster again.
	saturationDecayDivisor = 12
)

// saturationMeter derives a least batch interval from the queueing of the leaseholders' rounds. The
// frame rate cannot show saturation, because a thread that lacks CPU time sends few frames. The
// median ignores a slow minority, for which a longer interval in the whole cluster would not help.
type saturationMeter struct {
	// reports is indexed by node ID.
	reports        []queueingReport
	sortedQueueing []time.Duration
	// saturationInterval is zero or at least minSaturationInterval. It is not rounded.
	saturationInterval time.Duration
}

type queueingReport struct{ queueing, expiresAt time.Duration }

// ObservePeerQueueing takes a peer's GetReportedQueueing, from a frame that arrives at now.
func (m *saturationMeter) ObservePeerQueueing(now time.Duration, from kv.NodeID, queueing time.Duration) {
	if queueing <= 0 {
		return
	}
	if int(from) >= len(m.reports) {
		m.reports = append(m.reports, make([]queueingReport, int(from)+1-len(m.reports))...)
	}
	m.reports[from] = queueingReport{queueing: min(queueing, maxInterval), expiresAt: now + reportLifetime}
}

func (m *saturationMeter) updateSaturationInterval(now time.Duration) {
	m.sortedQueueing = m.sortedQueueing[:0]
	for _, report := range m.reports {
		if now < report.expiresAt {
			m.sortedQueueing = append(m.sortedQueueing, report.queueing)
		}
	}
	if len(m.sortedQueueing) == 0 {
		m.saturationInterval = 0
		return
	}
	slices.Sort(m.sortedQueueing)
	limit := time.Duration(len(m.sortedQueueing)*len(m.sortedQueueing)) * saturationIntervalPerSquaredPeer
	m.saturationInterval = max(m.saturationInterval-m.saturationInterval/saturationDecayDivisor, min(intervalPerQueueing*m.sortedQueueing[(len(m.sortedQueueing)-1)/2], limit))
	if m.saturationInterval < minSaturationInterval {
		m.saturationInterval = 0
	}
}
