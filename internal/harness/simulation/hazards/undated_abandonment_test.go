package hazards

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

func TestAbandonmentThatAnEarlierReleaseRecordedEndsTheEarlierPositions(t *testing.T) {
	const oddHistoryID = 7
	s := startFeedScript(t, simulation.Config{})
	abandoned, survivor, _ := s.getInitialMembers(bob)
	abandonedID := abandoned.GetID()
	crashHosts(abandoned)
	s.commitBatch(makeAdd(bob, 1))
	s.runFor(quietPeriod)
	before := s.readClusterTime()
	running := s.openFeed(before)
	s.requireSuccess(s.awaitCallback(func(done func(error)) {
		s.observer.GetNode().EditDirectory(func(d *directory.Directory) (*directory.Directory, error) {
			return d.RecordAbandonment([]kv.NodeID{abandonedID}, oddHistoryID), nil
		}, func(current, _ *directory.Directory) bool { return len(current.Abandonments) > 0 }, done)
	}))
	running.requireGap()
	s.runFor(quietPeriod)
	after := s.readClusterTime()
	committed := s.commitBatch(makeAdd(bob, 1))

	for _, host := range s.cluster.Hosts {
		if host != abandoned {
			crashHosts(host)
			s.restartHosts(host)
			s.runFor(separationPeriod)
		}
	}
	s.submitGet(bob).requireRows("bob=102")
	s.openFeed(before).requireGap()
	s.submitGetAt(before, bob).requireError(reasonHistoryExpired)
	s.openFeed(after).requireTransactions(committed, "bob=102")

	// v0.1.1 checks only these horizons after a rollback.
	s.waitUntil("the store refuses the earlier positions", func() bool { return survivor.GetHorizons().Change > before })
	s.waitUntil("the store refuses the earlier snapshots", func() bool { return survivor.GetHorizons().History > before })
}

// No node can tell this feed from one that passed the first date on leaseholders of v0.1.1.
func TestFinalizationEndsTheRunningFeedsAfterAnAbandonmentThatAnEarlierReleaseRecorded(t *testing.T) {
	const oddHistoryID = 7
	s := startFeedScript(t, simulation.Config{InitialVersion: clusterversion.Initial})
	s.installRelease(true, s.cluster.Hosts...)
	s.requireSuccess(s.awaitCallback(func(done func(error)) {
		s.observer.GetNode().EditDirectory(func(d *directory.Directory) (*directory.Directory, error) {
			return d.RecordAbandonment(nil, oddHistoryID), nil
		}, func(current, _ *directory.Directory) bool { return len(current.Abandonments) > 0 }, done)
	}))
	s.runFor(detectionPeriod)
	start := s.readClusterTime()
	running := s.openFeed(start)
	s.runFor(detectionPeriod)
	requireEqual(s, "is_running", !running.HasEnded() && running.getPosition() > start, true)

	s.finalizeUpgrade()
	running.requireGap()
	s.runFor(quietPeriod)
	later := s.openFeed(s.readClusterTime())
	s.finalizeUpgrade()
	s.runFor(detectionPeriod)
	later.requireTransactions(s.commitBatch(makeAdd(bob, 1)), "bob=101")
}
