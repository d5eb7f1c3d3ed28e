package client

// uploadDetector measures for how long an upload has held up the later requests of its connection. The
// node's progress frames hide that from silenceDetector.
type uploadDetector struct {
	previous trafficSample
	// tickCount starts at the first progress frame after the latest response. blockedTickCount is its value at the latest progress frame.
	tickCount, blockedTickCount int
}

func (d *uploadDetector) observeTick(sample trafficSample) (blockedTickCount int) {
	switch {
	case sample.largeSentBytes == 0 || sample.responseCount != d.previous.responseCount || d.tickCount-d.blockedTickCount >= silenceTickCount:
		d.tickCount, d.blockedTickCount = 0, 0
	case sample.progressFrameCount != d.previous.progressFrameCount:
		d.tickCount++
		d.blockedTickCount = d.tickCount
	case d.tickCount > 0:
		d.tickCount++
	}
	d.previous = sample
	return d.blockedTickCount
}
