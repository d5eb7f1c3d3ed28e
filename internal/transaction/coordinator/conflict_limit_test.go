package coordinator

import (
	"testing"
	"time"
)

func TestConflictLimitHoldsOnlyWhileConflictsAreManyAndOutnumberCommits(t *testing.T) {
	limit, now := conflictLimit{openCount: 400}, time.Duration(0)
	passInterval := func(conflictCount, commitCount int) bool {
		now, limit.conflictCount, limit.commitCount = now+conflictInterval, conflictCount, commitCount
		return limit.isReached(now)
	}
	if passInterval(10, 0) || passInterval(100, 100) {
		t.Fatalf("limit=%+v is reached with few conflicts or as many commits", limit)
	}
	if !passInterval(100, 50) {
		t.Fatalf("limit=%+v is not reached while most transactions conflict", limit)
	}
	for range 20 {
		passInterval(100, 50)
	}
	if limit.maxOpenCount != minOpenCount {
		t.Fatalf("max_open_count=%d, expected %d", limit.maxOpenCount, minOpenCount)
	}
	for range 2 * time.Second / conflictInterval {
		passInterval(0, 50)
	}
	if limit.maxOpenCount != 0 {
		t.Fatalf("max_open_count=%d after 2 s without conflicts, expected no limit", limit.maxOpenCount)
	}
}
