package liveness

import (
	"cmp"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// A transfer needs a third of all leaders, so one that is paused for a few milliseconds at a time, or that loses packets,
// sets the cluster's tail latency without being slow. Such a node is found by its jitter:
//
//  1. The inputs are how late the control loop wakes, and how much the heartbeats' round trips vary. Neither includes
//     the work of transactions, so leaders, coordinators and idle followers are comparable. A kernel favors a thread as light as
//     that loop, so the shards' lag beyond their own batches counts too, on a node that leads or has given up its leases.
//  2. The node keeps the greatest input of each recent period. Its jitter is their median, which no single pause changes.
//  3. It reports a higher quantile to its peers, so a delay that they share reaches their reports before its own median.
//  4. While its jitter is far above the reports of its groups' better replicas, it is degraded, and gives up its leases and clients.
//  5. Its shards are then light threads too. So it recovers only after a test of a busy thread (cpu_trial.go).
//
// See journal/replication/jitter.md.

const (
	// The control loop has two inputs per heartbeat interval, and a link one.
	wakePeriod = 6 * heartbeatInterval
	linkPeriod = 8 * heartbeatInterval
	// minJitterMargin is raised to the round trip to the nearest replica, which a client may have to pay for leaving.
	minJitterMargin = 2 * time.Millisecond
	// shardLagMargin covers a batch that is longer than the standing delay shows. A degraded node has few batches, and gets no margin.
	shardLagMargin = 3 * time.Millisecond
	// waitsPerRoundTrip converts the delay of a heartbeat to that of one loop: both nodes send and receive.
	waitsPerRoundTrip = 4
	// A degraded node has less work, so it recovers only below recoveryPercent of the limit.
	recoveryPercent = 75
	// reliefTime is how soon a jitter that the node's own work causes ends after that work has moved.
	reliefTime = medianWindowLength * linkPeriod * 3 / 2
	// From carryTime after a move, the new leader's report has the jitter that came with the leases. It must last for carryCheckTime.
	carryTime      = medianWindowLength * linkPeriod / 2
	carryCheckTime = 2 * reliefTime
	// loadJitterLifetime is how long the node then tolerates that jitter.
	loadJitterLifetime = 10 * time.Minute
)

// periodMaxima has the greatest sample of each of the latest periods.
type periodMaxima struct {
	movingMedian
	current time.Duration
}

func (m *periodMaxima) observeSample(sample time.Duration) { m.current = max(m.current, sample) }

func (m *periodMaxima) endPeriod() {
	if m.samples == nil {
		m.samples = make([]time.Duration, medianWindowLength) // The first period must not be the median.
	}
	m.addSample(m.current)
	m.current = 0
}

func (m *periodMaxima) computeUpperQuartile() time.Duration {
	if m.samples == nil {
		return 0
	}
	return slices.Sorted(slices.Values(m.samples))[medianWindowLength*3/4]
}

// peerJitter belongs to the control loop.
type peerJitter struct {
	// delays has the heartbeats' round trips beyond what distance explains, once their period has ended.
	delays periodMaxima
	// leastRoundTrip is that of the current period, or zero.
	leastRoundTrip time.Duration
	// reported is from the peer's latest report, and reportedAtMove from when this node last became degraded.
	reported, reportedAtMove time.Duration
}

func (j *peerJitter) observeRoundTrip(roundTrip time.Duration) {
	j.delays.observeSample(roundTrip)
	j.leastRoundTrip = min(cmp.Or(j.leastRoundTrip, roundTrip), roundTrip)
}

// jitterDetector belongs to the control loop.
type jitterDetector struct {
	slownessDetector
	wakeDelays, shardDelays          periodMaxima
	wakePeriodEndAt, linkPeriodEndAt time.Duration
	// linkMedian and linkUpperQuartile are those of the best link.
	linkMedian, linkUpperQuartile time.Duration
	// median is the node's jitter, and upperQuartile what it reports.
	median, upperQuartile time.Duration
	// loadJitter is the part of the jitter that the latest move has shown to belong to the work. It applies until loadJitterExpiry.
	loadJitter, loadJitterExpiry time.Duration
	// carriedJitter is the most that the move can have carried to a replica, and linkUpperQuartileAtMove what the load can explain on the links.
	carriedJitter, linkUpperQuartileAtMove time.Duration
	// preemptedProbeCount covers the CPU trial in progress.
	preemptedProbeCount int
}

// HasJitter reports whether this node's jitter makes it degraded. Any goroutine may call it.
func (t *Tracker) HasJitter() bool { return t.lag.hasJitter.Load() }

// ObserveLoopDelays takes how late the control loop is for a lag sample, and the longest wait for a shard. It reports
// whether HasJitter has changed. busyLag is as in ObserveLag.
func (t *Tracker) ObserveLoopDelays(now, wakeDelay, shardLag, busyLag time.Duration) (hasChanged bool, jitter time.Duration) {
	d := &t.lag.jitter
	d.wakeDelays.observeSample(wakeDelay)
	if !d.isSlow {
		shardLag -= shardLagMargin
	}
	d.shardDelays.observeSample(shardLag - busyLag)
	t.observeMissingReplies(now)
	if now >= d.linkPeriodEndAt {
		d.linkPeriodEndAt = now + linkPeriod
		t.endLinkPeriod()
	}
	if now >= d.wakePeriodEndAt {
		d.wakePeriodEndAt = now + wakePeriod
		d.wakeDelays.endPeriod()
		d.shardDelays.endPeriod()
	}
	d.median = max(d.wakeDelays.median, d.linkMedian)
	d.upperQuartile = max(d.wakeDelays.computeUpperQuartile(), d.shardDelays.computeUpperQuartile(), d.linkUpperQuartile)
	// A coordinator's load would pass to a node outside its groups, where measureLoadJitter cannot see it.
	// In a congested cluster, a leader's shards lag because of their backlog. A move would carry that along, and add to it.
	if d.isSlow || t.lag.isSlow || (t.leaderCount.Load() > 0 && d.shardDelays.median > t.GetCongestionDelay()) {
		d.median = max(d.median, d.shardDelays.median)
	}
	limit := t.computeJitterLimit(now, d.loadJitter)
	if d.loadJitter > d.linkUpperQuartileAtMove {
		if linkLimit := t.computeJitterLimit(now, d.linkUpperQuartileAtMove); d.linkMedian > linkLimit {
			limit = linkLimit
		}
	}
	if d.isSlow {
		t.measureLoadJitter(now, d.median > limit)
	}
	// The median already spans many samples, so a high one must not shorten the wait for the peers' reports.
	if hasChanged = d.observeSample(now, min(d.median, limit+1), limit); !hasChanged {
		return false, d.median
	}
	if d.isSlow {
		d.loadJitter, d.loadJitterExpiry = min(d.median, busyLag), now+loadJitterLifetime
		d.carriedJitter, d.linkUpperQuartileAtMove = d.upperQuartile, d.linkUpperQuartile
		for p := range t.iteratePeers() {
			p.lag.jitter.reportedAtMove = p.lag.jitter.reported
		}
	} else {
		d.loadJitter = max(d.loadJitter, d.carriedJitter)
	}
	t.lag.hasJitter.Store(d.isSlow)
	t.publishDegradation()
	return true, d.median
}

// observeMissingReplies leaves out a suspected peer, whose silence is a failure or a partition.
func (t *Tracker) observeMissingReplies(now time.Duration) {
	for p := range t.iteratePeers() {
		if p.awaitingResponseSince != 0 && !p.suspected.Load() {
			p.lag.jitter.delays.observeSample(now - p.awaitingResponseSince)
		}
	}
}

// endLinkPeriod takes the best link, because the fault of any other may be at its far end.
func (t *Tracker) endLinkPeriod() {
	d := &t.lag.jitter
	var medians, upperQuartiles []time.Duration
	for p := range t.iteratePeers() {
		link := &p.lag.jitter
		if p.replicaCount.Load() == 0 {
			link.delays, link.leastRoundTrip = periodMaxima{}, 0
			continue
		}
		// A longer path also varies more.
		distance := cmp.Or(link.leastRoundTrip, t.GetLeastRoundTrip(p.id))
		link.delays.current, link.leastRoundTrip = max(link.delays.current-2*distance, 0)/waitsPerRoundTrip, 0
		link.delays.endPeriod()
		medians, upperQuartiles = append(medians, link.delays.median), append(upperQuartiles, link.delays.computeUpperQuartile())
	}
	d.linkMedian, d.linkUpperQuartile = 0, 0
	if len(medians) > 0 {
		d.linkMedian, d.linkUpperQuartile = slices.Min(medians), slices.Min(upperQuartiles)
	}
}

// computeJitterLimit compares with the better half of the replicas that could take a lease. Without one, no jitter is excessive.
func (t *Tracker) computeJitterLimit(now, loadJitter time.Duration) time.Duration {
	d := &t.lag.jitter
	var reports, roundTrips []time.Duration
	for p := range t.iteratePeers() {
		if p.replicaCount.Load() > 0 && p.lag.report != nil && !p.lag.isNeighbor && !p.suspected.Load() && t.GetSlowness(p.id) == SlownessNone {
			reports, roundTrips = append(reports, p.lag.jitter.reported), append(roundTrips, t.GetLeastRoundTrip(p.id))
		}
	}
	if len(reports) == 0 {
		return d.median
	}
	slices.Sort(reports)
	reference := reports[(len(reports)-1)/2]
	if !d.isSlow && now < d.loadJitterExpiry {
		reference = max(reference, loadJitter)
	}
	limit := max(minJitterMargin, slices.Min(roundTrips)) + t.config.ToleratedStall + lagFactor*reference
	if d.isSlow {
		return limit * recoveryPercent / 100
	}
	return max(limit, t.GetCongestionDelay()/queuesPerRequest)
}

// measureLoadJitter keeps a move that only carries the jitter along from repeating. If the jitter ends with the node's work, the node
// later tolerates as much as its queues explained, or as the replicas gained for all that time. One that outlasts the work is a fault.
func (t *Tracker) measureLoadJitter(now time.Duration, isExcessive bool) {
	d := &t.lag.jitter
	elapsed := now - d.changedAt
	if elapsed > reliefTime && isExcessive {
		d.loadJitter, d.carriedJitter = 0, 0
	}
	if elapsed < carryTime || elapsed > carryCheckTime {
		return
	}
	var highestGain time.Duration
	for p := range t.iteratePeers() {
		if p.replicaCount.Load() > 0 {
			highestGain = max(highestGain, p.lag.jitter.reported-p.lag.jitter.reportedAtMove)
		}
	}
	d.carriedJitter = min(d.carriedJitter, highestGain)
}

// getReportedJitter falls back to the peak lag, which is higher, for a release that reports no jitter.
func getReportedJitter(report *wire.LagReport, senderZone string) time.Duration {
	for _, roundTrip := range report.RoundTrips {
		if roundTrip.Zone == senderZone {
			return roundTrip.Duration
		}
	}
	return report.PeakLag
}
