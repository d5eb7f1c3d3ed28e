package congestion

import (
	"testing"
	"time"
)

const updateInterval = 50 * time.Millisecond

type testDisk struct {
	controller Controller
	now        time.Duration
}

// runSyncs repeats the syncs of cycle for duration, and returns the mean and the last share.
func (d *testDisk) runSyncs(duration time.Duration, cycle ...time.Duration) (meanShare, lastShare float64) {
	for range duration / updateInterval {
		for _, syncDuration := range cycle {
			d.controller.ObserveSync(syncDuration)
		}
		d.now += updateInterval
		lastShare = d.controller.UpdateShare(d.now)
		meanShare += lastShare / float64(duration/updateInterval)
	}
	return meanShare, lastShare
}

func TestSteadyDiskKeepsTheFullShare(t *testing.T) {
	for _, duration := range []time.Duration{30 * time.Microsecond, 500 * time.Microsecond, 20 * time.Millisecond} {
		var disk testDisk
		disk.runSyncs(time.Minute, duration)
		if meanShare, _ := disk.runSyncs(time.Minute, duration, duration*3/2); meanShare < 0.999 {
			t.Errorf("sync_duration=%s: mean_share=%f, expected 1", duration, meanShare)
		}
	}
}

func TestShareFallsDuringASlowPhaseAndIsMadeUp(t *testing.T) {
	const usual = 500 * time.Microsecond
	for name, laterSyncs := range map[string][]time.Duration{"fast": {usual}, "idle": nil} {
		var disk testDisk
		disk.runSyncs(time.Minute, usual)
		if meanShare, _ := disk.runSyncs(30*time.Second, usual, 3*time.Millisecond); meanShare > 0.02 {
			t.Errorf("mean_share=%f during the slow phase, expected at most 0.02", meanShare)
		}
		if meanShare, lastShare := disk.runSyncs(time.Minute, laterSyncs...); meanShare < 1.48 || lastShare != 1 {
			t.Errorf("mean_share=%f and last_share=%f on a disk that is %s again, expected 1.5 and 1", meanShare, lastShare, name)
		}
	}
}

func TestDeferralIsBounded(t *testing.T) {
	const roundCount, slowDuration, fastDuration = 100, 30 * time.Second, 6 * time.Second
	var disk testDisk
	disk.runSyncs(time.Minute, 200*time.Microsecond)
	var deferralSeconds float64
	for round := range roundCount {
		slowShare, _ := disk.runSyncs(slowDuration, 100*time.Millisecond)
		fastShare, _ := disk.runSyncs(fastDuration, 200*time.Microsecond)
		deferralSeconds += (1-slowShare)*slowDuration.Seconds() + (1-fastShare)*fastDuration.Seconds()
		if deferralSeconds > (maxDeferral + updateInterval).Seconds() {
			t.Fatalf("round=%d: deferral_seconds=%f, expected at most %s", round, deferralSeconds, maxDeferral)
		}
	}
}

func TestLastingDelayBecomesTheUsualOne(t *testing.T) {
	var disk testDisk
	disk.runSyncs(time.Minute, 500*time.Microsecond)
	if _, share := disk.runSyncs(10*time.Minute, 5*time.Millisecond); share != 1 {
		t.Errorf("share=%f, expected 1", share)
	}
}

func TestSinglePausesKeepTheFullShare(t *testing.T) {
	var disk testDisk
	for range 100 {
		disk.runSyncs(4*updateInterval, 500*time.Microsecond)
		if _, share := disk.runSyncs(updateInterval, 30*time.Millisecond); share != 1 {
			t.Fatalf("share=%f, expected 1", share)
		}
	}
}
