package hazards

import (
	"fmt"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

func TestDelayedDirectoryChangeOfAFailedRestoreClosesNoClusterInUse(t *testing.T) {
	s := startScript(t)
	proposals := s.holdMessages(messages{from: s.coordinator, class: matchKinds(wire.KindUpdateDirectory)})
	failure := awaitCallback(s, func(done func(*parakvv1.Error)) { s.coordinator.GetNode().SetRestore(restoreID, true, 0, done) })
	requireEqual(s, "reason", failure.GetReason(), reasonUnavailable)
	s.commitBatch(makePut(alice, "1"))
	proposals.releaseMessages()
	s.runFor(quietPeriod)
	var violation error
	if failure := s.submitGet(alice).awaitResponse().GetError(); failure != nil {
		violation = fmt.Errorf("the read of key=%q failed: %v", alice, failure)
	}
	testcheck.ExpectFailure(t, "A delayed directory change of an interrupted restore can close the cluster", violation)
}
