package liveness

import (
	"fmt"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestNodeKeepsTheTimeOfAnAbandonmentThatAnEarlierReleaseRecords(t *testing.T) {
	c, first, _, third := startTestCluster(t)
	before := first.config.Clock.Peek()
	first.AddAbandonment(third.id)
	const oddHistoryID = 7
	first.SetDirectory(c.directory.RecordAbandonment([]kv.NodeID{third.id}, oddHistoryID))
	requireAtLeast(t, "abandonment_horizon", first.GetAbandonmentHorizon(), before)
}

func TestRestartedNodeKnowsTheTimeOfAnAbandonmentThatAnEarlierReleaseRecorded(t *testing.T) {
	c, first, _, third := startTestCluster(t)
	before := first.config.Clock.Peek()
	const oddHistoryID = 7
	c.directory = c.directory.RecordAbandonment([]kv.NodeID{third.id}, oddHistoryID)
	c.restartNode(first)
	first.AddAbandonment(third.id)
	c.runUntil(time.Second, first.IsReady)
	var violation error
	if horizon := first.GetAbandonmentHorizon(); horizon < before {
		violation = fmt.Errorf("abandonment_horizon=%d is below timestamp=%d, which precedes the abandonment", horizon, before)
	}
	testcheck.ExpectFailure(t, "An abandonment during a rolling upgrade may end no feed", violation)
}
