package chaos

import (
	"context"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

const (
	// Periods with small and with large bursts alternate, so that both see the same noise.
	burstPeriodCount = 8
	// burstInterval puts about a tenth of all transfers beside a burst, so that their p99 shows its effect.
	burstInterval = 100 * time.Millisecond
)

// BurstsUnderLoad compares periods in which bursts of 12 and of 500 writes commit beside the load.
type BurstsUnderLoad struct {
	SmallBurstMS     float64 `json:"loaded_burst_small_commit_ms"`
	LargeBurstMS     float64 `json:"loaded_burst_large_commit_ms"`
	BurstRatio       float64 `json:"loaded_burst_commit_ratio"`
	SmallBurstP99MS  float64 `json:"small_burst_transfer_p99_ms"`
	LargeBurstP99MS  float64 `json:"large_burst_transfer_p99_ms"`
	TransferP99Ratio float64 `json:"burst_transfer_p99_ratio"`
}

// compareBurstsUnderLoad lasts for the configured duration. Only the final check reads the
// written keys, because a read of 500 keys would also affect the load.
func (w *largeWriter) compareBurstsUnderLoad(ctx context.Context, main *load) error {
	w.reportStage("timing bursts under load")
	writeCounts := [...]int{smallWriteCount, largeWriteCount}
	var latencies [len(writeCounts)][]time.Duration
	var periods [len(writeCounts)][]interval
	err := runUnderLoad(ctx, func() error {
		for turn := range burstPeriodCount {
			size, start := turn%len(writeCounts), w.readClock()
			for next := start; next < start+w.config.Duration/burstPeriodCount; next = max(next+burstInterval, w.readClock()) {
				latency, err := w.commitWrites(ctx, w.listWrites(writeCounts[size]), skipPacing)
				if err == nil {
					err = timers.SleepFor(ctx, next+burstInterval-w.readClock())
				}
				if err != nil {
					return err
				}
				latencies[size] = append(latencies[size], latency)
			}
			periods[size] = append(periods[size], interval{start, w.readClock()})
		}
		return nil
	}, main)
	if err != nil {
		return err
	}
	m := &w.scenarioMetrics.BurstsUnderLoad
	m.SmallBurstMS, m.LargeBurstMS = computeMedianMS(latencies[0]), computeMedianMS(latencies[1])
	m.SmallBurstP99MS, m.LargeBurstP99MS = main.computeTransferP99MS(periods[0]), main.computeTransferP99MS(periods[1])
	if m.BurstRatio = m.LargeBurstMS / m.SmallBurstMS; m.SmallBurstP99MS > 0 {
		m.TransferP99Ratio = m.LargeBurstP99MS / m.SmallBurstP99MS
	}
	return nil
}
