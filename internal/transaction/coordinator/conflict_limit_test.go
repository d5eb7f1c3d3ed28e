package coordinator

import (
	"fmt"
	"testing"
	"time"
)

type testedLimit struct {
	conflictLimit
	now time.Duration
}

// passInterval records conflictCount conflicts on keyCount keys.
func (l *testedLimit) passInterval(conflictCount, keyCount, commitCount int) {
	for index := range conflictCount {
		l.recordConflict(l.now, fmt.Append(nil, index%keyCount), true)
	}
	l.now, l.commitCount = l.now+minConflictInterval, l.commitCount+commitCount
	l.adjustIfDue(l.now, 0)
}

func TestConflictLimitHoldsOnlyWhileConflictsOnManyKeysOutnumberCommits(t *testing.T) {
	limit := testedLimit{conflictLimit: conflictLimit{openCount: 400}}
	for _, counts := range [][3]int{{100, 100, 100}, {1000, 1, 0}, {100, 100, 100}} {
		if limit.passInterval(counts[0], counts[1], counts[2]); limit.isReached() {
			t.Fatalf("the limit is reached with conflict_count=%d, key_count=%d and commit_count=%d", counts[0], counts[1], counts[2])
		}
	}
	for range 20 {
		if limit.passInterval(100, 100, 50); !limit.isReached() {
			t.Fatalf("max_open_count=%d is not reached while most transactions conflict", limit.maxOpenCount)
		}
	}
	if limit.maxOpenCount != minOpenCount {
		t.Fatalf("max_open_count=%d, expected %d", limit.maxOpenCount, minOpenCount)
	}
	for _, commitCount := range []int{0, 50} {
		recovering := limit
		for range 2 * time.Second / minConflictInterval {
			recovering.passInterval(0, 0, commitCount)
		}
		if recovering.maxOpenCount != 0 {
			t.Fatalf("max_open_count=%d after 2 s without conflicts and with commit_count=%d, expected no limit", recovering.maxOpenCount, commitCount)
		}
	}
}

func TestContendedKeysExpireAndAreBounded(t *testing.T) {
	var limit testedLimit
	limit.passInterval(3*maxGenerationKeyCount, 3*maxGenerationKeyCount, 0)
	if keyCount := len(limit.currentKeys) + len(limit.previousKeys); keyCount > 2*maxGenerationKeyCount {
		t.Fatalf("key_count=%d, expected at most %d", keyCount, 2*maxGenerationKeyCount)
	}
	limit.passInterval(1, 1, 0)
	if !limit.isContended([]byte("0")) || limit.isContended([]byte("other")) {
		t.Fatal("expected only the key of the conflict to be contended")
	}
	for range 2 * keyGenerationTime / minConflictInterval {
		limit.passInterval(0, 0, 0)
	}
	if limit.hasContendedKeys() {
		t.Fatalf("keys are contended after %v without conflicts", 2*keyGenerationTime)
	}
}
