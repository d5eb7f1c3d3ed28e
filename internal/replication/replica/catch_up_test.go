package replica

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

func TestReplicaWithoutAKeyFilterReportsALagAndCampaignsLate(t *testing.T) {
	h := startRowFetches(t, 0)
	h.config.Store = &mvcc.Store{}
	for _, f := range h.snapshots.fetches {
		f.replica.support.leader = f.request.To
		if lag, delay := f.replica.getLag(), f.replica.getRankDelay(); lag != wire.LagApply || delay < 2*rankDelay {
			t.Errorf("group=%d: lag=%v rank_delay=%v, expected LagApply and at least %v", f.replica.group, lag, delay, 2*rankDelay)
		}
	}
}
