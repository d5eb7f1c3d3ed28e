package liveness

import (
	"testing"
	"time"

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

func TestRestartedNodeKnowsTheTimeOfAnAbandonmentThatAnEarlierReleaseRecorded(t *testing.T) {
	c, first, _, third := startTestCluster(t)
	before := first.config.Clock.Peek()
	const oddHistoryID = 7
	c.directory = c.directory.RecordAbandonment([]kv.NodeID{third.id}, oddHistoryID)
	c.restartNode(first)
	first.AddAbandonment(third.id)
	c.runUntil(time.Second, first.IsReady)
	requireAtLeast(t, "abandonment_horizon", first.GetAbandonmentHorizon(), before)

	// With a stored time, a further restart ends no later snapshot.
	c.directory = c.directory.DateAbandonments(first.config.Clock.Peek())
	c.runFor(time.Second)
	c.restartNode(first)
	first.AddAbandonment(third.id)
	c.runUntil(time.Second, first.IsReady)
	if actual, expected := first.GetAbandonmentHorizon(), c.directory.GetAbandonmentTime(); actual != expected || actual < before {
		t.Errorf("abandonment_horizon=%d, expected the stored %d, which is at least %d", actual, expected, before)
	}
}
