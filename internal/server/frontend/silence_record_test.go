package frontend

import (
	"testing"
	"testing/synctest"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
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

func TestOnlyTheFirstTransactionOfAClientCountsAsASilentRetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var aborts silentAborts
		makeID := func(recordKey string) []byte { return parakvv1.TransactionID{RecordKey: []byte(recordKey)}.Encode() }
		checkDeferral := func(expected bool, recordKeys ...string) {
			t.Helper()
			var client silenceRecord
			for _, recordKey := range recordKeys {
				aborts.observeBegin(makeID(recordKey), &client)
			}
			if client.isRecent() != expected {
				t.Errorf("record_keys=%q, expected defers_locks=%v", recordKeys, expected)
			}
		}
		const silentPriority = 1 << parakvv1.TimestampNodeBits
		aborts.observeFailure(makeID("silent"), &parakvv1.Error{Priority: silentPriority})
		aborts.observeFailure(makeID("conflict"), &parakvv1.Error{Priority: silentPriority + 1})
		aborts.observeFailure(makeID("committed"), nil)
		checkDeferral(true, "silent")
		checkDeferral(false, "conflict")
		checkDeferral(false, "committed")
		checkDeferral(false, "", "silent")
		time.Sleep(silentAbortRetention)
		checkDeferral(false, "silent")
	})
}
