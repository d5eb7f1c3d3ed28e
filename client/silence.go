package client

import (
	"fmt"
	"time"
)

// Silence is counted in ticks that this process handled, not in elapsed time, so
// a stall of this process counts as one tick. Config.SilenceTimeout is
// silenceTickCount ticks; the comments give the durations at its default.
const (
	silenceTickCount = 16 // 400 ms
	pingTickCount    = 4  // 100 ms
	suspectTickCount = 6  // 150 ms
	// idlePingTickCount keeps the cluster time of an idle connection current.
	idlePingTickCount = 20 // 500 ms

	// progressBytes is more than HTTP/2 control frames add up to, so receiving
	// that much shows that a large response is arriving.
	progressBytes = 4 << 10
	// uploadBytesPerTick is the slowest upload that is not mistaken for silence,
	// 1.3 MB/s. A ping waits behind the large requests sent before it.
	uploadBytesPerTick = 32 << 10
)

// trafficSample is the state of a connection at one tick.
type trafficSample struct {
	receivedFrameCount int64
	receivedByteCount  int64
	hasActiveCalls     bool
	largeSentBytes     int
}

type silenceResult int

const (
	resultHealthy silenceResult = iota
	resultSendPing
	resultSuspected
	resultSilent
)

// silenceDetector decides when a node is silent. It does no I/O.
type silenceDetector struct {
	lastProgress   trafficSample
	quietTickCount int
	pingSent       bool
}

func (d *silenceDetector) observeTick(sample trafficSample) silenceResult {
	if sample.receivedFrameCount != d.lastProgress.receivedFrameCount ||
		sample.receivedByteCount-d.lastProgress.receivedByteCount >= progressBytes {
		*d = silenceDetector{lastProgress: sample}
		return resultHealthy
	}
	d.quietTickCount++
	switch {
	case !d.pingSent:
		if d.quietTickCount >= idlePingTickCount || (sample.hasActiveCalls && d.quietTickCount >= pingTickCount) {
			// Idle time before the ping is no evidence against the node.
			d.pingSent, d.quietTickCount = true, pingTickCount
			return resultSendPing
		}
	case d.quietTickCount >= silenceTickCount+sample.largeSentBytes/uploadBytesPerTick:
		return resultSilent
	case d.quietTickCount >= suspectTickCount:
		return resultSuspected
	}
	return resultHealthy
}

// monitorSilence returns when the node is silent or the connection has failed.
func (c *connection) monitorSilence(silenceTimeout time.Duration) error {
	ticker := time.NewTicker(silenceTimeout / silenceTickCount)
	defer ticker.Stop()
	var detector silenceDetector
	for {
		select {
		case <-c.ctx.Done():
			return c.ctx.Err()
		case <-ticker.C:
		}
		if c.demotedTickCount.Load() > 0 {
			c.demotedTickCount.Add(-1)
		}
		c.mutex.Lock()
		result := detector.observeTick(trafficSample{
			receivedFrameCount: c.receivedFrameCount.Load(),
			receivedByteCount:  c.receivedByteCount.Load(),
			hasActiveCalls:     c.activeCallCount.Load() > 0,
			largeSentBytes:     c.largeSentBytes,
		})
		c.pingRequested = c.pingRequested || result == resultSendPing
		c.mutex.Unlock()
		switch result {
		case resultSilent:
			return fmt.Errorf("no response to a ping within SilenceTimeout=%v", silenceTimeout)
		case resultSendPing:
			c.wakeSender()
		default:
			c.suspected.Store(result == resultSuspected)
		}
	}
}
