package simulation

import (
	"strings"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// Any change to the nodes or the workload can change what this seed runs, so a pass does not show a fix.
func TestScanPageEndsWithinASecond(t *testing.T) {
	t.Parallel()
	_, err := Run(60015685, nil)
	if err != nil && !strings.Contains(err.Error(), "without a fault") {
		t.Fatal(err)
	}
	testcheck.ExpectFailure(t, "A page of a scan can take over a second without a fault", err)
}
