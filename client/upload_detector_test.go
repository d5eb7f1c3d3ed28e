package client

import "testing"

func TestUploadDetector(t *testing.T) {
	const tickCount = 100
	for name, test := range map[string]struct {
		largeSentBytes, responsesPerTick, lastProgressTick int
		expectedMaxCount, expectedFinalCount               int
	}{
		"slow upload":            {1 << 20, 0, tickCount, tickCount, tickCount},
		"finished upload":        {1 << 20, 0, 2, 2, 0},
		"uploads with responses": {1 << 20, 1, tickCount, 0, 0},
		"no large request":       {0, 0, tickCount, 0, 0},
	} {
		var detector uploadDetector
		var maxCount, finalCount int
		for tick := 1; tick <= tickCount; tick++ {
			finalCount = detector.observeTick(trafficSample{
				largeSentBytes: test.largeSentBytes, responseCount: tick * test.responsesPerTick, progressFrameCount: min(tick, test.lastProgressTick),
			})
			maxCount = max(maxCount, finalCount)
		}
		requireEqual(t, name+": max blocked_tick_count", maxCount, test.expectedMaxCount)
		requireEqual(t, name+": final blocked_tick_count", finalCount, test.expectedFinalCount)
	}
}
