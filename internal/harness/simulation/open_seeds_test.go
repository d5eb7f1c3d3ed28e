package simulation

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// A change of the scenario's draws or timing can hide the issue in this seed without fixing it.
func TestHandoversSettleAfterTheFaultsEnd(t *testing.T) {
	_, violation := Run(5051490, nil)
	testcheck.ExpectFailure(t, "A handover can be requested and refused without end", violation)
	testcheck.CheckErrorText(t, violation, "are pending")
}
