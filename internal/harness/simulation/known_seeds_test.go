package simulation

import (
	"strings"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// Any change of the nodes' timing can end this failure without fixing its cause.
func TestScanOfOneKeyPerPieceEndsWithinASecond(t *testing.T) {
	_, err := Run(101000494, nil)
	if err != nil && !strings.Contains(err.Error(), "without a fault") {
		t.Fatal(err)
	}
	testcheck.ExpectFailure(t, "A simulated scan takes over a second without a fault", err)
}
