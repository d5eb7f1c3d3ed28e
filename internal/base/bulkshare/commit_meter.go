package bulkshare

import "time"

const (
	// MaxPauseFactor is the longest pause per unit of work of the class Background.
	MaxPauseFactor = 16
	// The factor grows with the square of the commits per second of a coordinator's loop, up to fullPauseRate.
	// So a light load, which leaves the loops mostly idle, hardly slows bulk work.
	fullPauseRate = 2400
	rateInterval  = 100 * time.Millisecond
	// A factor expires after factorLifetime, unless a measurement or a report renews it.
	factorLifetime = 3 * rateInterval
)

// commitMeter derives the pause factor from the commits that a loop and its peers coordinate.
type commitMeter struct {
	intervalStart time.Duration
	commitCount   int
	// own is from the loop's commits, peers from those of its peers, and remote from any other source.
	own, peers, remote expiringFactor
}

type expiringFactor struct {
	factor    int
	expiresAt time.Duration
}

func (f *expiringFactor) getValue(now time.Duration) int {
	if now >= f.expiresAt {
		return 0
	}
	return f.factor
}

func (f *expiringFactor) raiseValue(now time.Duration, factor int) {
	if factor >= f.getValue(now) {
		*f = expiringFactor{factor: min(factor, MaxPauseFactor), expiresAt: now + factorLifetime}
	}
}

// CountCommit takes the start of a commit that is not bulk work itself.
func (m *commitMeter) CountCommit(now time.Duration) {
	m.commitCount++
	if elapsed := now - m.intervalStart; elapsed >= rateInterval {
		rate := min(int(time.Duration(m.commitCount)*time.Second/elapsed), fullPauseRate)
		m.own = expiringFactor{factor: MaxPauseFactor * rate * rate / (fullPauseRate * fullPauseRate), expiresAt: now + factorLifetime}
		m.intervalStart, m.commitCount = now, 0
	}
}

// Report is the pause factors in a frame. A factor passes at most two links, so that reports cannot sustain each other.
// That takes it from a coordinator to its leaseholders, and on to their followers and other callers.
type Report struct{ OwnFactor, PeerFactor uint8 }

// MakeReport returns the Report for a frame that leaves at now.
func (m *commitMeter) MakeReport(now time.Duration) Report {
	return Report{OwnFactor: uint8(m.own.getValue(now)), PeerFactor: uint8(m.peers.getValue(now))}
}

// ObserveReport takes the Report of a peer's frame.
func (m *commitMeter) ObserveReport(now time.Duration, report Report) {
	m.peers.raiseValue(now, int(report.OwnFactor))
	m.remote.raiseValue(now, int(report.PeerFactor))
}

// ObserveBacklog takes a request that is no bulk work, and has waited for admission. Bulk work then yields on this loop at any rate of commits.
func (m *commitMeter) ObserveBacklog(now time.Duration) { m.remote.raiseValue(now, MaxPauseFactor) }

// GetPauseFactor returns 0 without commits, and at most MaxPauseFactor.
func (m *commitMeter) GetPauseFactor(now time.Duration) int {
	return max(m.own.getValue(now), m.peers.getValue(now), m.remote.getValue(now))
}

// ShrinkUnit returns the size of a unit of bulk work that has idleSize without commits. A commit
// may wait for one unit on each loop and link, so units shrink by up to maxDivisor.
func (m *commitMeter) ShrinkUnit(now time.Duration, idleSize, maxDivisor int) int {
	return max(idleSize*MaxPauseFactor/(MaxPauseFactor+m.GetPauseFactor(now)*(maxDivisor-1)), 1)
}
