package liveness

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func TestNodeKeepsTheTimeOfAnAbandonmentThatAnEarlierReleaseRecords(t *testing.T) {
	c, first, _, third := startTestCluster(t)
	before := first.config.Clock.Peek()
	first.AddAbandonment(third.id)
	const oddHistoryID = 7
	first.SetDirectory(c.directory.RecordAbandonment([]kv.NodeID{third.id}, oddHistoryID))
	requireAtLeast(t, "abandonment_horizon", first.GetAbandonmentHorizon(), before)
}
