package hazards

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/cluster/placement"
	"github.com/lemonfield-pay/parakv/internal/cluster/upgrade"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

const (
	stateFinalized  = parakvv1.UpgradeState_UPGRADE_STATE_FINALIZED
	stateRolling    = parakvv1.UpgradeState_UPGRADE_STATE_ROLLING
	stateReady      = parakvv1.UpgradeState_UPGRADE_STATE_READY
	stateFinalizing = parakvv1.UpgradeState_UPGRADE_STATE_FINALIZING
)

// runForEachUpgrade runs test with each initial version that this release can write.
func runForEachUpgrade(t *testing.T, config simulation.Config, test func(*testing.T, simulation.Config)) {
	t.Parallel()
	for version := clusterversion.Earliest; version <= clusterversion.Latest; version++ {
		initial := config
		initial.InitialVersion = version
		t.Run(fmt.Sprintf("from_version=%d", version), func(t *testing.T) { test(t, initial) })
	}
}

func (s *script) installRelease(isNext bool, hosts ...*simulation.Host) {
	s.Helper()
	for _, host := range hosts {
		host.Stop()
		host.HasNextRelease = isNext
	}
	s.restartHosts(hosts...)
	s.waitUntilConverged()
}

func startScriptWithNextRelease(t *testing.T, config simulation.Config) *script {
	s := startScriptWith(t, config)
	s.installRelease(true, s.cluster.Hosts...)
	return s
}

func (s *script) requireUpgradeState(expected parakvv1.UpgradeState, expectedVersion clusterversion.Version) {
	s.Helper()
	status, err := s.cluster.GetUpgradeStatus(s.observer)
	s.requireSuccess(err)
	requireEqual(s, "upgrade_state", status.State, expected)
	requireEqual(s, "active_version", status.ActiveVersion, uint32(expectedVersion))
}

func (s *script) requireCause(err, expected error) {
	s.Helper()
	if !errors.Is(err, expected) {
		s.Fatalf("error=%v, expected %v", err, expected)
	}
}

func (s *script) finalizeUpgrade() {
	s.Helper()
	s.requireSuccess(s.cluster.FinalizeUpgrade(s.observer))
	s.requireSuccess(s.cluster.WaitUntilFinalized(s.observer))
	s.requireUpgradeState(stateFinalized, s.cluster.GetNextVersion())
}

func (s *script) getVersions(host *simulation.Host) wire.VersionReport {
	s.Helper()
	var reports *placement.LoadReport
	host.GetNode().CollectLoadReport(func(collected *placement.LoadReport) { reports = collected })
	s.waitUntil("the nodes have reported", func() bool { return reports != nil })
	return reports.GetNodeReport(host.GetID()).Versions
}

func TestNodesReturnToTheEarlierReleaseUntilTheFinalization(t *testing.T) {
	runForEachUpgrade(t, simulation.Config{}, func(t *testing.T, config simulation.Config) {
		s := startScriptWith(t, config)
		s.requireSuccess(s.cluster.FinalizeUpgrade(s.observer))
		s.requireUpgradeState(stateFinalized, s.cluster.GetInitialVersion())

		s.installRelease(true, s.cluster.Hosts[1:]...)
		s.commitBatch(makeTransfer(10)...)
		s.requireCause(s.cluster.FinalizeUpgrade(s.observer), upgrade.ErrMixedReleases)
		s.requireUpgradeState(stateRolling, s.cluster.GetInitialVersion())
		s.installRelease(true, s.cluster.Hosts[0])
		s.commitBatch(makeTransfer(10)...)
		s.requireUpgradeState(stateReady, s.cluster.GetInitialVersion())
		for _, host := range s.cluster.Hosts {
			requireBelow(s, "replica_version", s.getVersions(host).Replicas.Max, s.cluster.GetNextVersion())
		}

		s.installRelease(false, s.cluster.Hosts...)
		s.requireBalances(80, 120)
		s.installRelease(true, s.cluster.Hosts...)
		s.finalizeUpgrade()
		s.commitBatch(makeTransfer(10)...)
		crashHosts(s.cluster.Hosts...)
		for _, host := range s.cluster.Hosts {
			requireEqual(s, "needs_next_release", host.NeedsNextRelease(), true)
		}
		s.healFaults()
		s.requireBalances(70, 130)
	})
}

func TestFinalizationWithAMissingNodeMarksNoStore(t *testing.T) {
	runForEachUpgrade(t, simulation.Config{}, func(t *testing.T, config simulation.Config) {
		s := startScriptWithNextRelease(t, config)
		crashHosts(s.rival)
		s.requireCause(s.cluster.FinalizeUpgrade(s.observer), upgrade.ErrNodeMissing)
		s.installRelease(false, s.cluster.Hosts...)
		s.requireUpgradeState(stateFinalized, s.cluster.GetInitialVersion())
	})
}

func TestDowngradeDuringAFinalizationKeepsTheActiveVersion(t *testing.T) {
	runForEachUpgrade(t, simulation.Config{}, func(t *testing.T, config simulation.Config) {
		s := startScriptWithNextRelease(t, config)
		s.rival.BackgroundDelay = stepTimeout
		var results []error
		s.observer.StartFinalization(func(err error) { results = append(results, err) })
		s.waitUntil("a store is marked", s.observer.NeedsNextRelease)
		crashHosts(s.rival)
		s.rival.BackgroundDelay = 0
		s.installRelease(false, s.rival)
		s.waitUntil("the finalization ends", func() bool { return len(results) > 0 })

		s.requireCause(results[0], upgrade.ErrNodeUnmarked)
		s.requireUpgradeState(stateFinalizing, s.cluster.GetInitialVersion())
		s.commitBatch(makeTransfer(10)...)
		s.installRelease(true, s.rival)
		s.finalizeUpgrade()
	})
}

func TestJoinOfTheEarlierReleaseAndFinalizationExcludeEachOther(t *testing.T) {
	runForEachUpgrade(t, simulation.Config{}, func(t *testing.T, config simulation.Config) {
		s := startScriptWithNextRelease(t, config)
		s.rival.BackgroundDelay = quietPeriod
		var results []error
		s.observer.StartFinalization(func(err error) { results = append(results, err) })
		s.waitUntil("a store is marked", s.observer.NeedsNextRelease)
		joined := s.cluster.AddHost("a")
		s.waitUntil("the finalization ends", func() bool { return len(results) > 0 })
		s.requireCause(results[0], upgrade.ErrNodeUnmarked)

		s.installRelease(true, joined)
		s.finalizeUpgrade()
		earlier := clusterversion.Range{Min: clusterversion.Earliest, Max: s.cluster.GetInitialVersion()}
		s.observer.GetNode().RegisterNode(1, 0, "late:7000", "a", earlier, func(_ kv.NodeID, _ *directory.Directory, err error) { results = append(results, err) })
		s.waitUntil("the join ends", func() bool { return len(results) > 1 })
		s.requireCause(results[1], clusterversion.ErrUnsupported)
	})
}

func TestGroupTakesTheVersionOfAPrepareWithoutItsDirectory(t *testing.T) {
	runForEachUpgrade(t, simulation.Config{}, func(t *testing.T, config simulation.Config) {
		s := startScriptWithNextRelease(t, config)
		leader, successor, follower := s.getInitialMembers(bob)
		for _, host := range []*simulation.Host{leader, successor, follower} {
			s.holdMessages(messages{class: matchKinds(wire.KindDirectoryOffer, wire.KindDirectoryResult), to: host})
		}
		s.requireSuccess(s.cluster.FinalizeUpgrade(s.rival))
		s.commitBatch(makeTransfer(10)...)
		s.transferLease(bob, successor)
		s.submitBatch(successor, makeTransfer(10)...).requireCommit()

		versions := s.getVersions(successor)
		requireEqual(s, "cached_version", versions.Active, s.cluster.GetInitialVersion())
		requireEqual(s, "replica_version", versions.Replicas.Max, s.cluster.GetNextVersion())
		s.requireBalances(80, 120)
	})
}

func TestPrepareOfTheEarlierVersionEntersAnEntryOfTheNext(t *testing.T) {
	runForEachUpgrade(t, simulation.Config{}, func(t *testing.T, config simulation.Config) {
		s := startScriptWithNextRelease(t, config)
		delayed := s.holdMessages(messages{class: matchKinds(wire.KindPrepareBatch), key: bob})
		transfer := s.submitBatch(s.coordinator, makeTransfer(10)...)
		s.awaitRecordCount(alice, 1)
		s.finalizeUpgrade()
		delayed.releaseMessages()

		transfer.requireCommit()
		s.requireBalances(90, 110)
	})
}

func TestLocksOfTheEarlierVersionPassThroughASnapshotAndAHandover(t *testing.T) {
	runForEachUpgrade(t, smallLogs, func(t *testing.T, config simulation.Config) {
		s := startScriptWithNextRelease(t, config)
		s.holdMessages(messages{class: resolutions})
		s.holdMessages(messages{class: recoveryRequests})
		s.submitBatch(s.coordinator, makeTransfer(10)...).requireCommit()
		s.finalizeUpgrade()
		_, lagging, _ := s.getInitialMembers(bob)
		crashHosts(lagging)
		s.fillGroup()
		lagging.Restart()
		s.awaitEvent("snapshot_installed")
		s.handOver(bob, carol)
		s.awaitLockCount(carol, 1)

		crashHosts(s.cluster.Hosts...)
		s.healFaults()
		s.requireBalances(90, 110)
	})
}

func TestDisplacedNodeThatMissedTheFinalizationMarksItsStoreOnItsReturn(t *testing.T) {
	runForEachUpgrade(t, simulation.Config{}, func(t *testing.T, config simulation.Config) {
		s := startScriptWithNextRelease(t, config)
		// Without a majority, the groups of bob and carol keep counting the node, so it is not retired.
		leader, absent, follower := s.getInitialMembers(bob)
		crashHosts(absent)
		s.partitionHost(leader, follower)
		setState := func(state directory.NodeState) {
			s.editDirectory(func(next *directory.Directory) error {
				next.FindNode(absent.GetID()).State = state
				return nil
			})
		}
		setState(directory.NodeDisplaced)
		s.requireSuccess(s.cluster.FinalizeUpgrade(s.observer))
		s.requireUpgradeState(stateFinalizing, s.cluster.GetNextVersion())
		requireEqual(s, "needs_next_release", absent.NeedsNextRelease(), false)

		setState(directory.NodeActive)
		s.healFaults()
		requireEqual(s, "unmarked_index", slices.IndexFunc(s.cluster.Hosts, func(host *simulation.Host) bool { return !host.NeedsNextRelease() }), -1)
		s.requireBalances(100, 100)
	})
}
