package frontend

import "testing"

func TestUploadLimiterRefusesAStalledUploadBeforeTheGrowingOne(t *testing.T) {
	for _, isStalled := range []bool{false, true} {
		var limiter uploadLimiter
		older, growing := getUpload(limiter.startUpload(t.Context())), getUpload(limiter.startUpload(t.Context()))
		if older.recordSize(0, fullUploadBytes); isStalled {
			limiter.progressTimes[older] -= evictionTimeout
		}
		growing.recordSize(0, 1<<20)
		if (older.refusal.Err() != nil) != isStalled || (growing.refusal.Err() != nil) == isStalled {
			t.Errorf("is_stalled=%t gives the refusals older=%v growing=%v", isStalled, older.refusal.Err(), growing.refusal.Err())
		}
		older.recordSize(fullUploadBytes, 0)
		if growing.recordSize(1<<20, 0); limiter.usedBytes != 0 || len(limiter.progressTimes) != 0 {
			t.Errorf("used_bytes=%d upload_count=%d, expected 0", limiter.usedBytes, len(limiter.progressTimes))
		}
	}
}
