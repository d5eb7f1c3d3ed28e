package client

import (
	"context"
	"fmt"
	"runtime"
	"time"
)

// Silence is counted in ticks that this process handled, not in elapsed time, so
// a stall of this process counts as one tick. Config.SilenceTimeout is
// silenceTickCount ticks; the comments give the durations at its default.
const (
	silenceTickCount = 16 // 400 ms
	pingTickCount    = 4  // 100 ms
	suspectTickCount = 6  // 150 ms
	lateTickCount    = 12 // 300 ms
	// clockPingTickCount keeps the cluster time of an idle connection current. Its bound falls behind by
	// 10% of the time since the last frame, which a commit loses from its timeout. This ping may stay unanswered.
	clockPingTickCount = 2 // 50 ms
	// idlePingTickCount precedes the ping that an idle connection must answer.
	idlePingTickCount = 20 // 500 ms
	// maxStallTickCount is how much longer a connection is kept while every node is silent.
	maxStallTickCount = 120 // 3 s

	// progressBytes is more than HTTP/2 control frames add up to, so receiving
	// that much shows that a large response is arriving.
	progressBytes = 4 << 10
	// uploadBytesPerTick is the slowest upload that is not mistaken for silence without progress
	// frames, 1.3 MB/s. A ping waits behind the large requests sent before it.
	uploadBytesPerTick = 32 << 10
)

// trafficSample is the state of a connection at one tick.
type trafficSample struct {
	receivedFrameCount int64
	receivedByteCount  int64
	hasActiveCalls     bool
	largeSentBytes     int
	// roundTripTickCount ticks pass before any response to a ping can arrive.
	roundTripTickCount int
	// isClientLate is set if this process has not sent its ping, or not read what has arrived.
	isClientLate bool
	// isClusterStalled is set if all other connected nodes are suspected too.
	isClusterStalled bool
}

type silenceResult int

const (
	resultHealthy silenceResult = iota
	resultSendPing
	resultSuspected
	// resultStalled is resultSilent without a node to fail over to, or while a large request may be in transit.
	resultStalled
	resultSilent
)

// silenceDetector decides when a node is silent. It does no I/O.
type silenceDetector struct {
	lastProgress   trafficSample
	quietTickCount int
	// stallTickCount counts the ticks with isClusterStalled, which quietTickCount leaves out.
	stallTickCount int
	pingSent       bool
}

func (d *silenceDetector) observeTick(sample trafficSample) silenceResult {
	if sample.receivedFrameCount != d.lastProgress.receivedFrameCount || sample.receivedByteCount-d.lastProgress.receivedByteCount >= progressBytes {
		*d = silenceDetector{lastProgress: sample}
		return resultHealthy
	}
	switch {
	case sample.isClientLate:
	case sample.isClusterStalled && d.stallTickCount < maxStallTickCount:
		d.stallTickCount++
	default:
		d.quietTickCount++
	}
	switch silentTickCount := silenceTickCount + sample.largeSentBytes/uploadBytesPerTick; {
	case !d.pingSent:
		if d.quietTickCount >= idlePingTickCount || (sample.hasActiveCalls && d.quietTickCount >= pingTickCount) {
			// Neither idle time before the ping nor its round trip is evidence against the node.
			d.pingSent, d.quietTickCount = true, pingTickCount-sample.roundTripTickCount
			return resultSendPing
		}
	case d.quietTickCount >= silentTickCount:
		return resultSilent
	case d.quietTickCount+d.stallTickCount >= silenceTickCount:
		return resultStalled
	case d.quietTickCount >= suspectTickCount:
		return resultSuspected
	}
	return resultHealthy
}

// waitForTick also passes the run queue. A timer's goroutine runs ahead of that, so in a busy
// process many ticks would pass while a message waits for one goroutine of gRPC.
func waitForTick(ctx context.Context, interval time.Duration) error {
	runtime.Gosched()
	return sleepFor(ctx, interval)
}

// monitorSilence returns when the node is silent or the connection has failed.
func (c *connection) monitorSilence(pool *pool) error {
	silenceTimeout := pool.config.SilenceTimeout
	ticker := time.NewTicker(silenceTimeout / silenceTickCount)
	defer ticker.Stop()
	var detector silenceDetector
	for replacedTickCount := 0; ; {
		select {
		case <-c.ctx.Done():
			return c.ctx.Err()
		case <-ticker.C:
		}
		if detector.pingSent {
			runtime.Gosched() // See waitForTick.
		}
		if !c.isCurrent() {
			if replacedTickCount++; replacedTickCount >= silenceTickCount && c.mayCloseAfterReplacement(silenceTimeout) {
				return errReplaced
			}
		}
		if c.demotedTickCount.Load() > 0 {
			c.demotedTickCount.Add(-1)
		}
		sample := c.sampleTraffic(detector.pingSent)
		sample.roundTripTickCount = int(c.getMinRoundTrip() * silenceTickCount / silenceTimeout)
		sample.isClusterStalled = sample.hasActiveCalls && c.suspected.Load() && pool.probeOtherNodes(c.node)
		wasLate := detector.pingSent && detector.quietTickCount+detector.stallTickCount >= lateTickCount
		result := detector.observeTick(sample)
		if detector.quietTickCount+detector.stallTickCount >= minFailedTickCount && pool.failedNodes.containsNode(c.identity.GetNodeId(), silenceTimeout/4) {
			return fmt.Errorf("node_id=%d is silent, and its peers report that it has failed", c.identity.NodeId)
		}
		if wasLate && !detector.pingSent {
			pool.recordLateResponse()
		}
		c.isStalled.Store(result == resultStalled && sample.largeSentBytes > 0)
		if !sample.hasActiveCalls && !detector.pingSent && detector.quietTickCount == clockPingTickCount {
			c.requestPing()
		}
		switch result {
		case resultSilent:
			return fmt.Errorf("no response to a ping within SilenceTimeout=%v", silenceTimeout)
		case resultStalled:
			c.releaseAllOverdueCommits()
			// c is suspected, so pickFast returns a connection to another address or the replacement of c.
			if sample.largeSentBytes > 0 && pool.pickFast(pool.routes.Load(), nil) != nil {
				c.failSmallCalls()
			}
		case resultSendPing:
			c.requestPing()
		default:
			c.suspected.Store(result == resultSuspected)
			if result == resultSuspected && c.node.isSlow.Load() {
				c.node.onSlow()
			}
		}
	}
}

func (c *connection) sampleTraffic(awaitsPingResponse bool) trafficSample {
	// The counters are read last, so that bytes that leave the socket meanwhile are not missed.
	hasUnreadBytes := awaitsPingResponse && c.stream.hasUnreadBytes()
	isProbed := c.isProbed.Load()
	if isProbed && !awaitsPingResponse {
		c.isProbed.Store(false)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return trafficSample{
		receivedFrameCount: c.receivedFrameCount.Load(),
		receivedByteCount:  c.receivedByteCount.Load(),
		hasActiveCalls:     c.activeCallCount.Load() > 0 || isProbed,
		largeSentBytes:     c.largeSentBytes,
		isClientLate:       hasUnreadBytes || (c.pingRequested && !c.isWriting.Load()),
	}
}

func (c *connection) requestPing() {
	c.mutex.Lock()
	c.pingRequested = true
	c.mutex.Unlock()
	c.wakeSender()
}

// probeOtherNodes makes idle connections ping their nodes, and dials more nodes if none is healthy. It
// reports whether the cluster is stalled. A failover would then only repeat the work that the nodes resume.
func (p *pool) probeOtherNodes(suspectedNode *node) (isClusterStalled bool) {
	var connectedCount, suspectedCount int
	for _, nodes := range p.routes.Load().listTiers() {
		for _, node := range nodes {
			if connection := node.connection.Load(); connection != nil && node != suspectedNode {
				connection.isProbed.Store(true)
				if connectedCount++; connection.suspected.Load() {
					suspectedCount++
				}
			}
		}
	}
	return p.pickFast(p.routes.Load(), suspectedNode) == nil && connectedCount > 0 && suspectedCount == connectedCount
}
