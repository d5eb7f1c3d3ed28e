package hazards

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// loseCommitOnTwoDisks injects kind into both disks that have bob=110, and leaves all three replicas down.
// No peer can prove either loss.
func (s *script) loseCommitOnTwoDisks(kind simulation.DiskFault, isCopiedAfterStop bool) (first, second, lagging *simulation.Host) {
	s.Helper()
	first, second, lagging = s.getInitialMembers(bob)
	otherHosts := slices.Concat(s.cluster.Hosts[:3], s.cluster.Hosts[6:])
	s.partitionHost(first, otherHosts...)
	s.partitionHost(second, otherHosts...)
	s.observer = lagging
	killHosts(lagging)
	if isCopiedAfterStop {
		stopAndRebootHosts(first, second)
	}
	firstDisk, secondDisk := first.CopyDisk(), second.CopyDisk()
	s.restartHosts(first, second)
	s.awaitLeaseholder(bob)
	s.runFor(time.Second)
	s.submitBatch(first, makeAdd(bob, 10)).requireCommit()
	stopAndRebootHosts(first, second)
	s.runFor(quietPeriod) // A frame in transit would prove the loss.
	first.InjectDiskFault(kind, firstDisk, 1)
	second.InjectDiskFault(kind, secondDisk, 1)
	return first, second, lagging
}

// acceptLostCommit ends the wait after loseCommitOnTwoDisks by an abandonment of second.
func (s *script) acceptLostCommit(first, second *simulation.Host) {
	s.Helper()
	abandonedID := second.GetID()
	killHosts(second)
	first.GetNode().AbandonNode(abandonedID, s.requireSuccess)
	s.awaitLeaseholder(bob)
	second.Wipe()
	s.healFaults()
	s.requireBalances(100, 100)
}

func TestTwoReplicasWithLostRecordsWaitForAnOperator(t *testing.T) {
	for name, test := range map[string]struct {
		kind              simulation.DiskFault
		isCopiedAfterStop bool
	}{
		"snapshots of running nodes": {simulation.DiskDataVolumeRestore, false},
		"snapshots of stopped nodes": {simulation.DiskDataVolumeRestore, true},
		"truncated logs":             {simulation.DiskTruncation, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			first, second, lagging := s.loseCommitOnTwoDisks(test.kind, test.isCopiedAfterStop)
			for range 2 { // The first start replaces the evidence.
				killHosts(first, second)
				s.restartHosts(first, second, lagging)
				s.requireWaitingFor(first, second)
			}

			s.acceptLostCommit(first, second)
		})
	}
}

func TestReplicaWithLostRecordsWaitsForAQuarantinedVoter(t *testing.T) {
	s := startScript(t)
	first, second, lagging := s.loseCommitOnTwoDisks(simulation.DiskDataVolumeRestore, false)
	quarantinedID := second.GetID()
	second.CorruptLog()
	for _, reconnectSecond := range s.heals[len(s.heals)-2:] {
		reconnectSecond()
	}
	s.restartHosts(first, second, lagging)
	s.runFor(5 * time.Second)
	s.submitGet(bob).requireError(reasonUnavailable)

	first.GetNode().AbandonNode(quarantinedID, s.requireSuccess)
	s.healFaults()
	s.requireBalances(100, 100)
}

// The three nodes hold what a correct move of two disks leaves, after which they must serve.
func TestOlderCopiesOfTwoDisksOnOtherMachinesLoseNoCommit(t *testing.T) {
	s := startScript(t)
	first, second, lagging := s.loseCommitOnTwoDisks(simulation.DiskFileRestore, true)
	first.RemoveRunRecord()
	second.RemoveRunRecord()
	s.restartHosts(first, second, lagging)
	s.runFor(3 * time.Second)
	var violation error
	if get := s.submitGet(bob).awaitResponse().GetGet(); get != nil && formatRows(get.Rows) != "bob=110" {
		violation = fmt.Errorf("rows=%s, expected bob=110 or an error", formatRows(get.Rows))
	}
	testcheck.ExpectFailure(t, "Older copies of several disks can pass as current", violation)
}

func TestGroupServesOnCopiesOfAllItsStoppedNodes(t *testing.T) {
	s := startScript(t)
	hosts := s.cluster.Hosts
	stopAndRebootHosts(hosts...)
	var disks []simulation.Disk
	for _, host := range hosts {
		disks = append(disks, host.CopyDisk())
	}
	s.healFaults()
	for index, host := range hosts {
		host.InjectDiskFault(simulation.DiskDataVolumeRestore, disks[index], 0)
	}
	for _, host := range hosts {
		host.Restart()
		s.runFor(quietPeriod)
	}
	s.healFaults()
	s.requireBalances(100, 100)
}

func TestGroupServesAfterTwoVolumesReturnToTheirEarlierMachines(t *testing.T) {
	for name, stopHosts := range map[string]func(...*simulation.Host){"clean stop": stopAndRebootHosts, "power loss": crashHosts} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			first, second, third := s.getInitialMembers(bob)
			stopHosts(first, second, third)
			firstDisk, secondDisk := first.CopyDisk(), second.CopyDisk()
			first.RemoveRunRecord()
			second.RemoveRunRecord()
			s.healFaults()
			s.commitBatch(makeAdd(bob, 10))
			stopHosts(first, second, third)
			first.RestoreRunRecord(firstDisk)
			second.RestoreRunRecord(secondDisk)
			s.healFaults()
			s.requireBalances(100, 110)
		})
	}
}

func TestOutdatedVolumesThatRanOnOtherMachinesWaitAfterTheirReturn(t *testing.T) {
	for _, isCopiedAfterStop := range []bool{false, true} {
		t.Run(fmt.Sprint("is_copied_after_stop=", isCopiedAfterStop), func(t *testing.T) {
			s := startScript(t)
			first, second, lagging := s.loseCommitOnTwoDisks(simulation.DiskDataVolumeRestore, isCopiedAfterStop)
			for _, host := range []*simulation.Host{first, second} {
				disk := host.CopyDisk()
				host.RemoveRunRecord()
				host.Restart()
				s.runFor(quietPeriod)
				stopAndRebootHosts(host)
				host.RestoreRunRecord(disk)
			}
			s.restartHosts(first, second, lagging)
			s.requireWaitingFor(first, second)
			s.acceptLostCommit(first, second)
		})
	}
}

func TestOutdatedDisksWaitBesideAVoterThatHasRecoveredFromACopy(t *testing.T) {
	s := startScript(t)
	first, second, recovered := s.getInitialMembers(bob)
	for _, host := range []*simulation.Host{first, second, recovered} {
		s.partitionHost(host, slices.Concat(s.cluster.Hosts[:3], s.cluster.Hosts[6:])...)
	}
	s.observer = recovered
	stopAndRebootHosts(first, second, recovered)
	olderDisk := recovered.CopyDisk()
	recovered.Restart()
	stopAndRebootHosts(recovered)
	s.runFor(quietPeriod)
	recovered.InjectDiskFault(simulation.DiskDataVolumeRestore, olderDisk, 0)
	s.restartHosts(first, second, recovered)
	s.awaitLeaseholder(bob)
	s.runFor(time.Second)

	reconnect := s.cluster.Network.Isolate(recovered)
	stopAndRebootHosts(first, second)
	firstDisk, secondDisk := first.CopyDisk(), second.CopyDisk()
	s.restartHosts(first, second)
	s.runFor(2 * time.Second)
	s.submitBatch(first, makeAdd(bob, 10)).requireCommit()
	stopAndRebootHosts(first, second)
	s.runFor(quietPeriod)
	first.InjectDiskFault(simulation.DiskDataVolumeRestore, firstDisk, 0)
	second.InjectDiskFault(simulation.DiskDataVolumeRestore, secondDisk, 0)
	reconnect()
	s.restartHosts(first, second)
	s.requireWaitingFor(first, second)
	s.acceptLostCommit(first, second)
}
