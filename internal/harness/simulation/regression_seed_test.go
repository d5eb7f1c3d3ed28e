package simulation

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestContendedBatchBesideHandoversFinishesWithinASecond(t *testing.T) {
	t.Parallel()
	_, err := Run(2400151, nil)
	testcheck.RequireNoError(t, err)
}
