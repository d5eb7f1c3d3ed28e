package hazards

import (
	"fmt"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestDelayedRequestOfAnInterruptedRestoreClosesNoClusterInUse(t *testing.T) {
	s := startScript(t) // It commits the first rows after the restore has found the cluster empty.
	s.setRestore(true, 0)
	var violation error
	if failure := s.submitGet(alice).awaitResponse().GetError(); failure != nil {
		violation = fmt.Errorf("the read of key=%q failed: %v", alice, failure)
	}
	testcheck.ExpectFailure(t, "A delayed request of an interrupted restore can close the cluster", violation)
}
