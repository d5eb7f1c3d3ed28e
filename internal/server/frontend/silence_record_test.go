package frontend

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestLockDeferralOutlastsAttemptsOnOtherNodesAndEndsInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var record silenceRecord
		record.recordSilence()
		time.Sleep(time.Minute)
		if !record.isRecent() {
			t.Error("the deferral ended while the connection was unused")
		}
		for startedAt := time.Now(); record.isRecent(); time.Sleep(heartbeatCheckInterval) {
			if time.Since(startedAt) > lockDeferralDuration {
				t.Fatalf("the deferral exceeds lock_deferral_duration=%v of use", lockDeferralDuration)
			}
		}
	})
}
