package simulation

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// A change of the scenario's draws or timing can hide the issue in this seed without fixing it.
func TestDecommissionFinishesBesideANewGroupWithADeadVoter(t *testing.T) {
	_, violation := Run(3800120, nil)
	testcheck.ExpectFailure(t, "A new group can wait for a dead voter after a power loss", violation)
	testcheck.CheckErrorText(t, violation, "still draining or being decommissioned")
}

func TestContendedBatchBesideHandoversFinishesWithinASecond(t *testing.T) {
	_, violation := Run(2400151, nil)
	testcheck.ExpectFailure(t, "A contended batch can take over a second during handovers", violation)
	testcheck.CheckErrorText(t, violation, "without a fault")
}
