package liveness

import "time"

const (
	// A sample is excessive above lagMargin, plus what the node's load explains, plus lagFactor
	// times the peers' peak lag.
	lagMargin = 15 * time.Millisecond
	lagFactor = 2
	// peakDecayTime is the time constant of the peak lag's decay.
	peakDecayTime = 1500 * time.Millisecond
	// A node is slow from when its score reaches slowScore until it is zero again.
	slowScore = 600 * time.Millisecond
	// maxSampleWeight keeps a single pause of any length below slowScore.
	maxSampleWeight = 250 * time.Millisecond
	// A sample above minSevereLag and severityFactor times the limit counts severityFactor times, up
	// to maxSevereWeight. Two long pauses in succession then suffice.
	minSevereLag    = 100 * time.Millisecond
	severityFactor  = 2
	maxSevereWeight = slowScore / 2
	// The score falls scoreDecayDivisor times slower than it rises, so it grows on a
	// node that lags for more than a ninth of the time.
	scoreDecayDivisor = 8
	// A node may lag only while it holds leases. If it is slow again within
	// recurrenceWindow, its minimum time in that state doubles.
	recurrenceWindow = 15 * time.Second
	minSlowDuration  = 5 * time.Second
	maxSlowDuration  = 160 * time.Second
)

// slownessDetector decides from a node's lag samples whether the node is slow.
type slownessDetector struct {
	peakLag time.Duration
	// score is the recent time with excessive samples.
	score time.Duration
	// isSevere describes the latest sample.
	isSevere     bool
	isSlow       bool
	sampledAt    time.Duration
	changedAt    time.Duration
	slowDuration time.Duration
}

// observeSample takes the lag since the previous sample, and reports whether isSlow changed.
func (d *slownessDetector) observeSample(now, lag, maxLag time.Duration) (hasChanged bool) {
	weight := min(now-d.sampledAt, maxSampleWeight)
	d.sampledAt = now
	d.peakLag = max(lag, time.Duration(float64(d.peakLag)*(1-float64(weight)/float64(peakDecayTime))))
	switch d.isSevere = lag > max(minSevereLag, severityFactor*maxLag); {
	case d.isSevere:
		d.score = min(d.score+min(severityFactor*weight, maxSevereWeight), slowScore)
	case lag > maxLag:
		d.score = min(d.score+weight, slowScore)
	default:
		d.score = max(d.score-weight/scoreDecayDivisor, 0)
	}
	switch {
	case !d.isSlow && d.score == slowScore:
		if now-d.changedAt > recurrenceWindow {
			d.slowDuration = 0
		}
		d.slowDuration = min(max(2*d.slowDuration, minSlowDuration), maxSlowDuration)
	case d.isSlow && d.score == 0 && now-d.changedAt >= d.slowDuration:
	default:
		return false
	}
	d.isSlow, d.changedAt = !d.isSlow, now
	return true
}
