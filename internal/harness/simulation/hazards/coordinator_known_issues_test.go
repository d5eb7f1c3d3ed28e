package hazards

import (
	"fmt"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestLocksOfASilentClientWithoutHeartbeatsAreReleasedWithinASecond(t *testing.T) {
	s := startScript(t)
	s.beginTransaction(s.coordinator, alice).submitWrites(makeAdd(alice, -10))
	s.awaitLockCount(alice, 1)
	s.runFor(time.Second)
	var violation error
	if lockCount := s.awaitLeaseholder(alice).LockCount; lockCount > 0 {
		violation = fmt.Errorf("lock_count=%d after 1 s, expected 0", lockCount)
	}
	testcheck.ExpectFailure(t, "A silent client without heartbeats keeps its locks until its idle timeout", violation)
}
