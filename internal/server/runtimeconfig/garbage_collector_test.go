package runtimeconfig

import (
	"testing"
	"time"
)

func TestHeadroomFollowsTheAllocationRate(t *testing.T) {
	const mebibyte = 1 << 20
	sizer := newHeapSizer(16 << 30)
	var allocatedBytes int64
	for index, phase := range []struct {
		duration                       time.Duration
		bytesPerSecond, liveBytes      int64
		expectedMebibytes, changeLimit int
	}{
		{time.Hour, 600 << 10, 16 * mebibyte, 16, 0},
		{time.Second, 100 * mebibyte, 16 * mebibyte, 512, 4},
		{time.Hour, 100 * mebibyte, 64 * mebibyte, 512, 1},
		{heapCheckInterval, 100 * mebibyte, 768 * mebibyte, 512, 1},
		{heapCheckInterval, 100 * mebibyte, 4096 * mebibyte, 1024, 1},
		{time.Hour, 2 * mebibyte, 32 * mebibyte, 247, 10},
		{time.Minute, 600 << 10, 16 * mebibyte, 16, 20},
	} {
		changeCount := 0
		for range phase.duration / heapCheckInterval {
			allocatedBytes += phase.bytesPerSecond / int64(time.Second/heapCheckInterval)
			if sizer.observeHeap(allocatedBytes, phase.liveBytes) {
				changeCount++
			}
		}
		actual := int(sizer.gcPercent * phase.liveBytes / 100 / mebibyte)
		if 8*actual < 7*phase.expectedMebibytes || 7*actual > 8*phase.expectedMebibytes || changeCount > phase.changeLimit {
			t.Errorf("headroom_mebibytes=%d and change_count=%d after phase_index=%d, expected %+v", actual, changeCount, index, phase)
		}
	}
}
