package hazards

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// installOffsetSupport restarts hosts as this release, or as v0.1.0.
func (s *script) installOffsetSupport(isSupported bool, hosts ...*simulation.Host) {
	s.Helper()
	for _, host := range hosts {
		host.Stop()
		host.IgnoresNodeIDOffset = !isSupported
	}
	s.restartHosts(hosts...)
	s.waitUntilConverged()
}

// makePlainTimestamp returns a recent timestamp as node 1 of a cluster without an offset issues it.
func (s *script) makePlainTimestamp() hlc.Timestamp {
	timestamp := hlc.MakeTimestamp(s.readClusterTime().Microseconds()+1, 1)
	s.runFor(quietPeriod)
	return timestamp
}

func (s *script) requirePlainTimestampAccepted(timestamp hlc.Timestamp) {
	s.Helper()
	s.submitGetAt(timestamp, alice).requireRows("alice=100")
	s.openFeed(timestamp).requireTransactions(s.commitBatch(makePut(carol, "1")), "carol=1")
}

func (s *script) runRestore() {
	s.setRestore(true, 0)
	s.setRestore(false, 0)
}

func TestStandbyThatWasUpgradedBeforeItsPromotionRefusesTimestampsOfItsSource(t *testing.T) {
	s := startFeedScript(t, simulation.Config{})
	s.installOffsetSupport(false, s.cluster.Hosts...)
	s.setRestore(true, 0)
	for _, host := range s.cluster.Hosts {
		s.installOffsetSupport(true, host)
	}
	s.setRestore(false, 0)
	s.installOffsetSupport(true, s.cluster.Hosts...)
	timestamp := s.makePlainTimestamp()
	s.submitGetAt(timestamp, alice).requireError(reasonHistoryExpired)
	s.openFeed(timestamp).requireGap()
}

func TestRestoredClusterAcceptsTheTimestampsOfAMemberThatWasRolledBack(t *testing.T) {
	s := startFeedScript(t, simulation.Config{})
	s.runRestore()
	s.installOffsetSupport(false, s.cluster.Hosts[0])
	timestamp := s.makePlainTimestamp()
	s.requirePlainTimestampAccepted(timestamp)
	s.installOffsetSupport(true, s.cluster.Hosts...)
	s.submitGetAt(timestamp, alice).requireRows("alice=100")
}

func TestClusterThatIsPromotedDuringItsUpgradeAcceptsTheTimestampsOfEveryMember(t *testing.T) {
	s := startFeedScript(t, simulation.Config{})
	s.installOffsetSupport(false, s.cluster.Hosts[0])
	s.runRestore()
	requireEqual(s, "accepts_plain_node_ids", s.coordinator.GetNode().GetDirectory().AcceptsPlainNodeIDs(), true)
	s.requirePlainTimestampAccepted(s.makePlainTimestamp())
}

func TestRestoredClusterAcceptsTheTimestampsOfARollbackBetweenTwoFullStops(t *testing.T) {
	s := startFeedScript(t, simulation.Config{})
	s.runRestore()
	s.installOffsetSupport(false, s.cluster.Hosts...)
	timestamp := s.makePlainTimestamp()
	s.installOffsetSupport(true, s.cluster.Hosts...)
	s.requirePlainTimestampAccepted(timestamp)
}
