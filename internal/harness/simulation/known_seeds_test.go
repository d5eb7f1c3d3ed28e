package simulation

import (
	"errors"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// Any change to the nodes or the workload can change what this seed runs, so a pass does not show a fix.
func TestPlacementSettlesAfterRepeatedJoinsAndFaults(t *testing.T) {
	t.Parallel()
	_, err := Run(32000028, nil)
	if err != nil && !errors.Is(err, ErrTimeout) {
		t.Fatal(err)
	}
	testcheck.ExpectFailure(t, "Placement can keep moving ranges for over a minute", err)
}
