package hazards

import (
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

func killHosts(hosts ...*simulation.Host) {
	for _, host := range hosts {
		host.Crash(simulation.CrashProcess)
	}
}

func stopAndRebootHosts(hosts ...*simulation.Host) {
	for _, host := range hosts {
		host.Stop()
		host.Reboot()
	}
}

// The disk is copied while its node is down, so the copy is a valid state of an earlier run.
// Its last contact is the lagging replica, which has no proof of the rollback.
func TestRollbackToAnEarlierStopHasNoProofOfContinuity(t *testing.T) {
	for name, test := range map[string]struct {
		stopHosts func(...*simulation.Host)
		kind      simulation.DiskFault
	}{
		"kill and volume snapshot":                 {killHosts, simulation.DiskVolumeRestore},
		"kill and overwritten files":               {killHosts, simulation.DiskFileOverwrite},
		"clean stop and volume snapshot":           {func(hosts ...*simulation.Host) { hosts[0].Stop() }, simulation.DiskVolumeRestore},
		"clean stop, reboot and volume snapshot":   {stopAndRebootHosts, simulation.DiskDataVolumeRestore},
		"clean stop, reboot and copied files":      {stopAndRebootHosts, simulation.DiskFileRestore},
		"clean stop, reboot and overwritten files": {stopAndRebootHosts, simulation.DiskFileOverwrite},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			intact, faulty, lagging := s.getInitialMembers(bob)
			s.partitionHost(faulty, slices.Concat(s.cluster.Hosts[:3], s.cluster.Hosts[6:])...)
			killHosts(lagging)
			test.stopHosts(faulty)
			olderDisk := faulty.CopyDisk()
			s.restartHosts(faulty)
			s.awaitLeaseholder(bob)
			s.commitBatch(makeAdd(bob, 10))
			killHosts(intact)
			test.stopHosts(faulty)
			faulty.InjectDiskFault(test.kind, olderDisk, 0)
			s.restartHosts(faulty, lagging)
			s.requireWaitingFor(faulty, intact)

			// The new run is continuous, but it has confirmed nothing.
			test.stopHosts(faulty)
			s.restartHosts(faulty)
			s.requireWaitingFor(faulty, intact)
			s.healFaults()
			s.transferLease(bob, lagging)
			s.requireBalances(100, 110)
		})
	}
}

// A copy counts only after both other voters have recorded its run, so either one rejects the original.
func TestOriginalCountsForNothingAfterItsCopyRanOnAnotherMachine(t *testing.T) {
	s := startScript(t)
	intact, moved, lagging := s.getInitialMembers(bob)
	s.partitionHost(moved, slices.Concat(s.cluster.Hosts[:3], s.cluster.Hosts[6:])...)
	stopAndRebootHosts(moved)
	originalDisk := moved.CopyDisk()
	moved.InjectDiskFault(simulation.DiskFileRestore, originalDisk, 0)
	s.restartHosts(moved)
	s.runFor(2 * time.Second)
	crashHosts(lagging)
	s.commitBatch(makeAdd(bob, 10))
	killHosts(intact)
	stopAndRebootHosts(moved)
	moved.InjectDiskFault(simulation.DiskVolumeRestore, originalDisk, 0)
	moved.Restart()
	lagging.Restart()
	s.runFor(3 * time.Second)
	s.submitGet(bob).requireError(reasonUnavailable)
	s.requireEvent("rollback_detected")
	s.healFaults()
	s.transferLease(bob, lagging)
	s.requireBalances(100, 110)
}

// Only the lagging replica knows that it was not in contact with the faulty one when it stopped.
func TestContinuousReplicaDoesNotVouchForAPeerThatRanDuringItsAbsence(t *testing.T) {
	s := startScript(t)
	intact, faulty, lagging := s.getInitialMembers(bob)
	s.partitionHost(faulty, slices.Concat(s.cluster.Hosts[:3], s.cluster.Hosts[6:])...)
	crashHosts(faulty)
	olderDisk := faulty.CopyDisk()
	s.runFor(separationPeriod)
	killHosts(lagging)
	s.restartHosts(faulty)
	s.awaitLeaseholder(bob)
	s.commitBatch(makeAdd(bob, 10))
	killHosts(intact)
	faulty.InjectDiskFault(simulation.DiskVolumeRestore, olderDisk, 0)
	s.restartHosts(faulty, lagging)
	s.requireWaitingFor(faulty, intact)

	killHosts(lagging)
	s.restartHosts(lagging)
	s.requireWaitingFor(faulty, intact)
	s.healFaults()
	s.requireBalances(100, 110)
}

func TestReplicaThatWasConfirmedAfterAPowerLossCountsAtOnceAfterAKill(t *testing.T) {
	s := startScript(t)
	absent, current, lagging := s.getInitialMembers(bob)
	crashHosts(absent, current, lagging)
	s.healFaults()
	s.runFor(quietPeriod)
	killHosts(lagging)
	s.runFor(separationPeriod)
	s.commitBatch(makeAdd(bob, 10))
	killHosts(absent, current)
	s.restartHosts(current, lagging)
	s.awaitLeaseholder(bob)
	s.requireBalances(100, 110)
}

func TestContinuousReplicasVouchForEachOtherOnceTheyHaveCaughtUp(t *testing.T) {
	s := startScript(t)
	absent, current, lagging := s.getInitialMembers(bob)
	killHosts(lagging)
	s.runFor(separationPeriod)
	s.commitBatch(makeAdd(bob, 10))
	killHosts(absent, current)
	s.restartHosts(current, lagging)
	s.awaitLeaseholder(bob)
	s.runFor(separationPeriod)
	crashHosts(current, lagging)
	s.restartHosts(current, lagging)
	s.awaitLeaseholder(bob)
	s.requireBalances(100, 110)
}

// The restarted follower reaches the leader, whose lease stays valid, but not the other follower.
func TestRestartedFollowerKeepsTheTermOfALiveLeader(t *testing.T) {
	s := startScript(t)
	leader, restarted, other := s.getInitialMembers(bob)
	initialTerm := s.inspectReplica(bob, leader).Term
	crashHosts(restarted)
	s.partitionHost(restarted, other)
	s.restartHosts(restarted)
	s.runFor(time.Second)
	s.commitBatch(makeAdd(bob, 1))
	s.runFor(time.Second)
	requireEqual(s, "term", s.awaitLeaseholder(bob).Term, initialTerm)
}

// The stalled node responds to heartbeats, but not to log queries.
func TestRestartWithALastContactDoesNotWaitForAStalledShard(t *testing.T) {
	const stallDuration = 20 * time.Second
	s := startScript(t)
	_, restarted, stalled := s.getInitialMembers(bob)
	stalled.StallShard(0, stallDuration)
	s.runFor(3 * time.Second)
	s.commitBatch(makeAdd(bob, 1))
	crashHosts(restarted)
	s.restartHosts(restarted)
	s.runFor(2 * time.Second)
	s.commitBatch(makeAdd(bob, 1))
	s.runFor(stallDuration)
}

// The copied replica needs a snapshot that takes longer than any notice in a heartbeat lasts.
func TestAbandonmentOutlastsASlowSnapshot(t *testing.T) {
	s := startScriptWith(t, smallLogs)
	leader, copied, lost := s.getInitialMembers(bob)
	crashHosts(copied)
	disk := copied.CopyDisk()
	s.fillGroup()
	s.fillGroup()
	crashHosts(lost)
	copied.InjectDiskFault(simulation.DiskFileRestore, disk, 0)
	s.restartHosts(copied)
	s.runFor(3 * time.Second)
	s.submitGet(bob).requireError(reasonUnavailable)

	chunks := s.holdMessages(messages{class: snapshotChunks, key: bob, to: copied})
	leader.GetNode().AbandonNode(lost.GetID(), s.requireSuccess)
	copied.GetNode().AbandonNode(lost.GetID(), s.requireSuccess)
	for deadline := s.cluster.Now() + 90*time.Second; s.cluster.Now() < deadline; s.runFor(400 * time.Millisecond) {
		chunks.deliverMessages()
	}
	s.commitBatch(makeAdd(bob, 1))
}
