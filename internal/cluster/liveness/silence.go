package liveness

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// A power loss, a pause and a partition refuse no dial, and a killed process refuses one only after the kernel
// has freed its memory. Such a failure is detected by agreement instead:
//
//  1. A node that shares a group with a peer, and receives no frame from it for the silence timeout, reports that to all nodes.
//  2. A node with reports from two zones declares the peer failed, as after a refused dial (failure.go).
//  3. Its frames to clients list the peer, so that they leave it without waiting for their own timeout.
//
// One observer's stall or link therefore starts nothing. The timeout grows with the recent delays of
// heartbeats, so a cluster whose machines stall often waits for its promises to expire.

const (
	// minSilenceTimeout counts from a heartbeat without a reply, so no shorter stall is reported.
	minSilenceTimeout = overdueTimeout
	// jitterFactor is the multiple of the greatest recent delay that a reply may take.
	jitterFactor = 3
	// silenceReportLifetime is how long a report waits for one from the other zone.
	silenceReportLifetime = promiseDuration - minSilenceTimeout
	// failureListLifetime is how long clients are told of a failure. Their own timeout has ended by then.
	failureListLifetime = promiseDuration
)

// peerSilence belongs to the control loop, apart from heardAt.
type peerSilence struct {
	// heardAt is when the latest frame from the peer arrived.
	heardAt atomic.Int64
	// silenceSentAt is when this node last reported the peer as silent.
	silenceSentAt time.Duration
	// reportingZone has sent the latest report about the peer, which arrived at silenceReportedAt.
	reportingZone     string
	silenceReportedAt time.Duration
	// listedUntil is when the peer leaves silenceDetector.failedNodeIDs.
	listedUntil time.Duration
}

// silenceDetector belongs to the control loop, apart from failedNodeIDs.
type silenceDetector struct {
	// jitter is the greatest recent excess of a heartbeat's round trip over the least one.
	jitter        time.Duration
	jitterSamples movingMaximum
	failedNodeIDs atomic.Pointer[[]uint32]
}

func (p *peer) getHeardTime() time.Duration { return time.Duration(p.heardAt.Load()) }

// observeReplyDelay takes the round trip of a heartbeat to p.
func (t *Tracker) observeReplyDelay(p *peer, roundTrip, now time.Duration) {
	t.silence.jitter = t.silence.jitterSamples.addSample(now, roundTrip-t.GetLeastRoundTrip(p.id))
}

// reportSilentPeers returns the earliest time at which another peer can become silent.
func (t *Tracker) reportSilentPeers(now time.Duration) (due time.Duration) {
	due = math.MaxInt64
	for p := range t.iteratePeers() {
		heardAt := p.getHeardTime()
		if p.replicaCount.Load() == 0 || p.awaitingResponseSince == 0 || p.silenceSentAt > heardAt || heardAt == 0 || p.hasFailed.Load() {
			continue
		}
		timeout := t.GetLeastRoundTrip(p.id) + t.config.ToleratedStall + max(minSilenceTimeout, jitterFactor*t.silence.jitter)
		silentAt := max(heardAt, p.awaitingResponseSince, t.resumedAt) + timeout
		switch {
		case silentAt >= heardAt+promiseDuration: // The promise expires first.
		case now < silentAt:
			due = min(due, silentAt)
		default:
			t.sendSilenceReports(p, now)
		}
	}
	return due
}

func (t *Tracker) sendSilenceReports(silent *peer, now time.Duration) {
	silent.silenceSentAt = now
	report := &wire.SilenceReport{Node: silent.id}
	for index := range t.directory.Nodes {
		node := &t.directory.Nodes[index]
		if node.HasAddress() && node.ID != t.config.NodeID && node.ID != silent.id {
			t.config.Send(node.ID, report)
		}
	}
	t.HandleSilenceReport(t.config.NodeID, report, now)
}

// HandleSilenceReport declares report.Node failed if another zone has reported it too, unless this
// node still receives its frames. The caller must then call Tick.
func (t *Tracker) HandleSilenceReport(from kv.NodeID, report *wire.SilenceReport, now time.Duration) {
	t.observeOwnStall(now)
	reporter := t.directory.FindNode(from)
	if reporter == nil || t.directory.FindNode(report.Node) == nil || report.Node == t.config.NodeID {
		return
	}
	p := t.getOrCreatePeer(report.Node)
	evidenceSince := max(p.getHeardTime(), t.resumedAt)
	if now-evidenceSince < heartbeatInterval {
		return
	}
	hasEarlierReport := p.silenceReportedAt > evidenceSince && now-p.silenceReportedAt < silenceReportLifetime
	isConfirmed := hasEarlierReport && p.reportingZone != reporter.Zone
	p.reportingZone, p.silenceReportedAt = reporter.Zone, now
	if isConfirmed && !p.hasFailed.Load() {
		t.config.Metrics.Count(metrics.SilenceConfirmed)
		p.listedUntil = now + failureListLifetime
		t.DeclareFailed(p.id, now)
	}
}

func (t *Tracker) publishFailedNodes(now time.Duration) {
	var nodeIDs []uint32
	for p := range t.iteratePeers() {
		if now < p.listedUntil && p.hasFailed.Load() {
			nodeIDs = append(nodeIDs, uint32(p.id))
		}
	}
	if !slices.Equal(nodeIDs, t.ListFailedNodeIDs()) {
		t.silence.failedNodeIDs.Store(new(nodeIDs))
	}
}

// ListFailedNodeIDs returns the nodes whose silence two zones have just reported. Any goroutine
// may call it. The caller must not modify the result.
func (t *Tracker) ListFailedNodeIDs() []uint32 {
	if nodeIDs := t.silence.failedNodeIDs.Load(); nodeIDs != nil {
		return *nodeIDs
	}
	return nil
}
