package simulation

import (
	"strings"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// Any change to the nodes or the workload can change what these seeds run, so a pass does not show a fix.
func expectFailureOfSeed(t *testing.T, seed uint64, issue, expectedText string) {
	t.Helper()
	_, err := Run(seed, nil)
	if err != nil && !strings.Contains(err.Error(), expectedText) {
		t.Fatal(err)
	}
	testcheck.ExpectFailure(t, issue, err)
}

func TestForwardedCommitIsDefiniteWhileItsCoordinatorIsReachable(t *testing.T) {
	t.Parallel()
	expectFailureOfSeed(t, 50000934, "A forwarded commit past its timeout can be ambiguous without lost contact", "is ambiguous, but contact was not lost")
}

func TestScanOfAllKeysEndsWithinASecond(t *testing.T) {
	t.Parallel()
	expectFailureOfSeed(t, 50001638, "A scan of all keys can be slow without a fault", "without a fault")
}
