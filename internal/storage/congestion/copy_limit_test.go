package congestion

import (
	"math"
	"testing"
	"time"
)

const (
	chunkBytes       = 1 << 20
	usualSync        = 500 * time.Microsecond
	congestedSync    = 5 * time.Millisecond
	maxChunksPerStep = 50
)

// runCopy offers 1,000 MiB/s for duration. The syncs are slow in each interval that exceeds diskMebibytesPerSecond.
func (d *testDisk) runCopy(duration time.Duration, diskMebibytesPerSecond float64) (mebibytesPerSecond, congestedFraction float64) {
	for range duration / updateInterval {
		chunkCount := 0.0
		for startAt := d.now; startAt < d.now+updateInterval && chunkCount < maxChunksPerStep; chunkCount++ {
			wait, _ := d.controller.ReserveCopyBytes(startAt, chunkBytes)
			startAt += wait
		}
		syncDuration := usualSync
		if chunkCount/updateInterval.Seconds() > diskMebibytesPerSecond {
			syncDuration = congestedSync
			congestedFraction += updateInterval.Seconds() / duration.Seconds()
		}
		mebibytesPerSecond += chunkCount / duration.Seconds()
		d.runSyncs(updateInterval, syncDuration)
	}
	return mebibytesPerSecond, congestedFraction
}

func TestCopyRateFollowsTheDisk(t *testing.T) {
	var disk testDisk
	disk.runSyncs(time.Minute, usualSync)
	if rate, _ := disk.runCopy(time.Second, math.Inf(1)); rate < 999 {
		t.Errorf("mebibytes_per_second=%.0f in the first second, expected 1000", rate)
	}
	for _, phase := range []struct{ diskRate, minRate, maxRate, maxCongestedFraction float64 }{
		{math.Inf(1), 999, 1001, 0},
		{300, 150, 300, 0.15},
		{0, 63, 66, 1.01},
		{math.Inf(1), 999, 1001, 0},
	} {
		disk.runCopy(5*time.Second, phase.diskRate)
		rate, congestedFraction := disk.runCopy(20*time.Second, phase.diskRate)
		if rate < phase.minRate || rate > phase.maxRate || congestedFraction > phase.maxCongestedFraction {
			t.Errorf("mebibytes_per_second=%.0f and congested_fraction=%.2f, expected %+v", rate, congestedFraction, phase)
		}
	}
}

func TestWaitOfAChunkIsBounded(t *testing.T) {
	var disk testDisk
	disk.runSyncs(time.Minute, usualSync)
	disk.runSyncs(time.Second, congestedSync)
	var wait time.Duration
	for range 1000 {
		wait, _ = disk.controller.ReserveCopyBytes(disk.now, chunkBytes)
	}
	if wait != maxCopyWait {
		t.Errorf("wait=%s, expected %s", wait, maxCopyWait)
	}
}
