package server

import (
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestAbandonmentNeedsCheckedReleasesAtTheInitialVersion(t *testing.T) {
	testcheck.CheckErrorText(t, checkAbandonmentRequest(&parakvv1.AbandonNodeRequest{Prepare: true}, clusterversion.Initial), "releases_checked is not set")
	testcheck.RequireNoError(t, checkAbandonmentRequest(&parakvv1.AbandonNodeRequest{ReleasesChecked: true}, clusterversion.Initial))
	testcheck.RequireNoError(t, checkAbandonmentRequest(&parakvv1.AbandonNodeRequest{}, clusterversion.Latest))
}
